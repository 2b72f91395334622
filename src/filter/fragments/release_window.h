#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "filter/fragments/fragment_buffer.h"

namespace seawall::filter {

/// Limits the fragments of one source that are released but not yet sent by their filters.
///
/// Linux discards an IPv4 datagram if over 64 fragments of its source (`ipfrag_max_dist`) arrive between two of its
/// own, and the rest then occupies the reassembly memory. Without a window, each filter sends its part of a whole burst
/// at once. The window only delays: a group that has waited too long, or behind too much, leaves anyway.
class ReleaseWindow {
 public:
  /// The rest of the 64 is for the source's other fragments.
  static constexpr uint32_t kFragmentCountMax = 48;
  /// A release counts as sent after this time, because its acknowledgement may be lost.
  static constexpr std::chrono::milliseconds kAcknowledgementTimeout{50};
  static constexpr std::chrono::milliseconds kWaitDurationMax{100};
  /// The other filters hold their part of the waiting datagrams, within FragmentBuffer::kSourceSizeMax.
  static constexpr size_t kSourceWaitingSizeMax = FragmentBuffer::kSourceSizeMax / 2;
  static constexpr size_t kWaitingSizeMax = 4 * kSourceWaitingSizeMax;

  /// Takes a complete datagram that has releases. Appends the groups that may leave now to `groups`.
  void add_group(uint64_t pair_hash, FragmentGroup group, Instant now, std::vector<FragmentGroup>& groups);
  /// Returns false if no release of the fragment is in flight.
  bool try_acknowledge(uint64_t pair_hash, const FragmentHeader& header);
  /// Applies the acknowledgements and the timeouts.
  void take_due_groups(Instant now, std::vector<FragmentGroup>& groups);
  bool is_empty() const { return sources_.empty(); }

 private:
  struct SentGroup {
    DatagramKey key;
    uint32_t fragment_count = 0;
    size_t unacknowledged_count = 0;
    Instant deadline;
  };
  struct WaitingGroup {
    FragmentGroup group;
    Instant deadline;
  };
  struct Source {
    std::vector<SentGroup> sent_groups;
    std::list<WaitingGroup> waiting_groups;
    size_t waiting_size = 0;
  };

  void take_due_groups(Source& source, Instant now, std::vector<FragmentGroup>& groups);

  absl::flat_hash_map<uint64_t, Source> sources_;  ///< By AddressIndex::hash_pair.
  size_t waiting_size_ = 0;
};

}  // namespace seawall::filter
