#pragma once

#include "session/packed_codec.h"

namespace seawall::replication {

struct EntryPrefix {
  ByteView entries;
  size_t entry_count = 0;
};

/// Returns the fewest leading entries that have `size` bytes. `entries` must be valid, and at least that long.
inline EntryPrefix find_entry_prefix(ByteView entries, size_t size) {
  const uint8_t* end = entries.data();
  size_t entry_count = 0;
  for (; end < entries.data() + size; ++entry_count) read_packed_entry(end);
  return {{entries.data(), end}, entry_count};
}

}  // namespace seawall::replication
