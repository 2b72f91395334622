#pragma once

#include <array>
#include <utility>

#include "session/packed_codec.h"
#include "session/table.h"

namespace seawall {

/// Collects the entries that a table adds, upgrades and removes, so that its listener is called once for many.
class ChangeBuffer {
 public:
  /// `listener` may be null.
  explicit ChangeBuffer(SessionListener* listener) : listener_(listener) {}

  void record_added(const PackedEntry& entry) { append_entry(added_, entry); }
  void record_removed(const PackedEntry& entry) { append_entry(removed_, entry); }
  void record_upgraded(const PackedEntry& entry) { append_entry(upgraded_, entry); }
  void record_class_change(const PackedEntry& entry) { append_entry(class_changes_, entry); }
  void flush_changes() {
    if (added_.size + removed_.size != 0) listener_->on_changes(added_.take_entries(), removed_.take_entries());
    if (upgraded_.size != 0) listener_->on_upgrades(upgraded_.take_entries());
    if (class_changes_.size != 0) listener_->on_class_changes(class_changes_.take_entries());
  }

 private:
  struct EntryList {
    std::array<uint8_t, 8192> bytes{};
    size_t size = 0;

    ByteView take_entries() { return {bytes.data(), std::exchange(size, 0)}; }
  };

  void append_entry(EntryList& list, const PackedEntry& entry) {
    if (listener_ == nullptr) return;
    list.size = write_packed_entry(entry, &list.bytes[list.size]) - list.bytes.data();
    if (list.size + kIpv6EntrySize > list.bytes.size()) flush_changes();
  }

  SessionListener* listener_;
  EntryList added_;
  EntryList removed_;
  EntryList upgraded_;
  EntryList class_changes_;
};

}  // namespace seawall
