#pragma once

#include <cstring>
#include <utility>

#include "session/entry_codec.h"
#include "session/slot.h"

namespace seawall {

// An encoded entry is its replicated state bits followed by one (IPv4) or four (IPv6) address words.

inline size_t get_encoded_size(SlotState state) {
  return state.has(SlotState::kIpv6) ? kIpv6EntrySize : kIpv4EntrySize;
}

/// Writes `entry` at `output` and returns the end of what it wrote.
[[gnu::always_inline]] inline uint8_t* write_packed_entry(const PackedEntry& entry, uint8_t* output) {
  const uint64_t bits = entry.state.get_replicated_bits();
  std::memcpy(output, &bits, sizeof(bits));
  std::memcpy(output + 8, entry.addresses.data(), 8);
  if (entry.is_ipv6()) std::memcpy(output + 16, &entry.addresses[1], 24);
  return output + get_encoded_size(entry.state);
}

/// Reads the entry at `input`, which count_entries has validated, and advances `input`.
[[gnu::always_inline]] inline PackedEntry read_packed_entry(const uint8_t*& input) {
  PackedEntry entry;
  std::memcpy(&entry.state.bits, input, 8);
  // One copy per family: a later vector load that spans two stores would have to wait for both.
  if (entry.is_ipv6()) {
    std::memcpy(entry.addresses.data(), input + 8, 32);
  } else {
    std::memcpy(entry.addresses.data(), input + 8, 8);
  }
  input += get_encoded_size(entry.state);
  return entry;
}

/// Appends entries to a vector through a buffer, which saves a size check and a call for each. End with flush_entries.
class EntryAppender {
 public:
  // NOLINTNEXTLINE(*-member-init): the buffer is written before it is read
  explicit EntryAppender(Bytes& output) : output_(output) {}

  [[gnu::always_inline]] void append_entry(const PackedEntry& entry) {
    size_ = write_packed_entry(entry, &buffer_[size_]) - buffer_.data();
    if (size_ > buffer_.size() - kIpv6EntrySize) flush_entries();
  }
  void flush_entries() { output_.insert(output_.end(), buffer_.data(), buffer_.data() + std::exchange(size_, 0)); }

 private:
  Bytes& output_;
  size_t size_ = 0;
  std::array<uint8_t, 8192> buffer_;
};

}  // namespace seawall
