#pragma once

#include <cstdint>
#include <optional>

namespace seawall::replication {

/// A message field that the wire versions below `FirstWireVersion` lack. It is empty in a message from a node of such a
/// version, and is left out of a message to one. Disk images and batches have no such field, so that they stay readable
/// after a downgrade.
template <uint8_t FirstWireVersion, typename T>
class AddedField : public std::optional<T> {
 public:
  using std::optional<T>::optional;

  friend bool operator==(const AddedField& left, const AddedField& right) {
    return static_cast<const std::optional<T>&>(left) == static_cast<const std::optional<T>&>(right);
  }
};

template <typename T>
using Version3Field = AddedField<3, T>;
template <typename T>
using Version4Field = AddedField<4, T>;

}  // namespace seawall::replication
