#pragma once

#include <optional>

namespace seawall::replication {

/// A message field that wire version 2 lacks. It is empty in a message from a node of that version, and is left out of
/// a message to one. Disk images and batches have no such field, so that they stay readable after a downgrade.
template <typename T>
class Version3Field : public std::optional<T> {
 public:
  using std::optional<T>::optional;

  friend bool operator==(const Version3Field& left, const Version3Field& right) {
    return static_cast<const std::optional<T>&>(left) == static_cast<const std::optional<T>&>(right);
  }
};

}  // namespace seawall::replication
