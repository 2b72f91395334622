#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/keyed_hash.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "config/cluster_config.h"
#include "filter/fragments/datagram_budget.h"
#include "filter/limits/token_bucket.h"
#include "filter/verdict.h"
#include "session/address_index.h"
#include "soft_state/messages.h"

namespace seawall::filter {

/// The classification of a first fragment that passed.
struct FirstFragment {
  Verdict verdict;
  uint64_t rule_version = 0;  ///< To which `verdict.rule_index` refers.
  uint64_t flow_hash = 0;
  ProofLevel proof = ProofLevel::kNone;  ///< Of the flow's session.
  uint16_t server_port = 0;
  uint8_t protocol = 0;
};

/// What the budgets need to know of a fragment that may start a datagram. A PacketBatch has all of it.
struct FragmentSummary {
  uint64_t pair_hash = 0;  ///< From AddressIndex::hash_pair.
  DatagramBudget::Target target;
  bool is_first = false;
  Reason reason = Reason::kFragment;  ///< Of a first fragment that this filter has classified.
  /// While the calling worker is overloaded, addresses without a session get fewer new datagrams.
  bool is_overloaded = false;
  bool is_at_other_filter = false;
  bool has_allowed_source = false;  ///< Of a later fragment: an allow rule names its source.
};

/// A notice, and the filter that sent it or is to receive it. One without `filter` goes to all.
struct AddressedNotice : soft_state::FragmentNotice {
  std::optional<NodeId> filter;
};

/// Fragments of one datagram that leave the FragmentBuffer together, and get one verdict.
struct FragmentGroup {
  enum class Outcome : uint8_t {
    kDiscarded,
    kUndecided,  ///< The caller charges the group to its limits, and forwards it if they permit that.
    kReleased,   ///< The filter of the first fragment has done so.
  };

  Outcome outcome = Outcome::kDiscarded;
  DatagramKey key;
  std::vector<Bytes> frames;           ///< VXLAN datagrams, by offset.
  std::optional<FirstFragment> first;  ///< Empty unless this filter classified the first fragment.
  Endpoint next_hop;
  // With `first`, these three include the fragments at other filters.
  uint32_t fragment_count = 0;
  uint32_t later_fragment_count = 0;
  uint32_t data_size = 0;
  /// To be passed to FragmentBuffer::queue_notices if the group is forwarded, and otherwise to receive_notices, where
  /// they count as acknowledged.
  std::vector<AddressedNotice> releases;
};

/// Holds fragments until their datagram is complete, because an incomplete one occupies a server's reassembly memory.
///
/// Routers may spread a datagram over several filters. Only the filter that received a fragment ever sends it, so none
/// is duplicated, and the filters exchange notices instead:
///
/// 1. The filter that passed the first fragment of an incomplete datagram reports its fragments to all others.
/// 2. Each filter that knows of the first fragment reports its own.
/// 3. When they add up to the datagram, the first filter decides, and releases each fragment at its filter.
/// 4. That filter returns the release as its acknowledgement, which advances the ReleaseWindow.
///
/// Any thread may call any function. Only the fragments that charge_fragment accepts take its locks and allocate
/// memory.
class FragmentBuffer {
 public:
  static constexpr std::chrono::seconds kTimeout{2};
  static constexpr std::chrono::microseconds kSweepInterval{500};
  static constexpr size_t kSizeMax = size_t{64} << 20;
  /// For one remote address and server.
  static constexpr size_t kSourceSizeMax = size_t{1} << 20;
  /// A datagram of 64 KiB has 119 fragments at an MTU of 576.
  static constexpr size_t kFragmentCountMax = 128;

  /// The parts of the buffer. A flood in one takes neither the memory nor the budgets of another.
  enum Part : uint8_t { kUnknownAddress, kPassedFirstFragment, kWeakAddress, kStrongAddress, kPartCount };

  /// What the budgets have decided about a new datagram.
  struct Charge {
    enum class Outcome : uint8_t { kDeferred, kRefused, kAccepted };

    Outcome outcome = Outcome::kDeferred;
    Part part = kUnknownAddress;
    DatagramBudget* budget = nullptr;  ///< Null if the datagram needs none.
  };

  FragmentBuffer(const AddressIndex& address_index, const KeyedHash& hash);
  ~FragmentBuffer();

  /// Sets only the hashes. `server_port` is 0 unless this filter has classified a first fragment.
  [[gnu::always_inline]] FragmentSummary hash_fragment(const Address& source, const Address& destination,
                                                       uint16_t server_port) const {
    const uint64_t server_hash = hash_(destination.high, destination.low);
    return {address_index_.hash_pair(source, destination),
            {static_cast<uint32_t>(server_hash), static_cast<uint32_t>(hash_(server_hash, server_port))}};
  }
  /// Loads what charge_fragment reads in a flood.
  void prefetch_budgets(const FragmentSummary& summary) const {
    prefetch_memory(&source_counts_[summary.pair_hash % kSourceSlotCount]);
    address_index_.prefetch(summary.pair_hash);
    flood_limits_[summary.is_first ? kPassedFirstFragment : kUnknownAddress].budget.prefetch_target(summary.target);
  }
  /// If the buffer has no datagram with the fragment's addresses, as for most of a flood, charges a new one without a
  /// lock. Otherwise the decision is deferred to add_fragment.
  Charge charge_fragment(const FragmentSummary& summary, Instant now);
  /// Copies `frame`, which is empty for a fragment that has been forwarded already. A first fragment needs `first`.
  /// `charge` is the result of charge_fragment, and no refusal. Appends the fragments that leave the buffer to
  /// `groups`. Returns false if it refuses the fragment.
  bool add_fragment(const FragmentSummary& summary, const Charge& charge, const FragmentHeader& header, ByteView frame,
                    const std::optional<FirstFragment>& first, const Endpoint& next_hop, Instant now,
                    std::vector<FragmentGroup>& groups);
  /// Applies the received notices and kTimeout, and queues this filter's notices. It does nothing within
  /// kSweepInterval of the previous sweep.
  void sweep_datagrams(Instant now, uint32_t filters_in_use, std::vector<FragmentGroup>& groups);
  /// While this is false, sweep_datagrams must be called every kSweepInterval.
  bool is_empty() const { return used_shard_count_.load(std::memory_order_relaxed) == 0 && inbox_.is_empty(); }

  /// While `has_silent_filter`, a filter that may hold fragments sends no notices. The fragments of addresses with a
  /// session then leave the buffer at the next sweep, even if their datagram is incomplete.
  void set_silent_filter(bool has_silent_filter) {
    has_silent_filter_.store(has_silent_filter, std::memory_order_relaxed);
  }
  void receive_notices(std::span<const AddressedNotice> notices) { inbox_.append_notices(notices); }
  void queue_notices(std::span<const AddressedNotice> notices) { outbox_.append_notices(notices); }
  /// Repeats to `filter` the notices of this filter's fragments whose datagrams are still in the buffer.
  void repeat_notices(NodeId filter);
  bool has_queued_notices() const { return !outbox_.is_empty(); }
  std::vector<AddressedNotice> take_queued_notices() { return outbox_.take_notices(); }

 private:
  static constexpr size_t kShardCount = 8;
  /// About ten times the sources that fit into kSizeMax.
  static constexpr size_t kSourceSlotCount = size_t{1} << 20;

  /// The incomplete datagrams of a remote address and a server.
  struct SourceUsage {
    size_t datagram_count = 0;
    bool has_passed_first_fragment = false;
  };

  /// For a part without sessions. Its `budget` applies under an overload, or while `demand` is high.
  struct FloodLimit {
    DatagramBudget budget;
    TokenBucket demand{};
  };

  class Shard;

  class NoticeQueue {
   public:
    void append_notices(std::span<const AddressedNotice> notices);
    std::vector<AddressedNotice> take_notices();
    bool is_empty() const { return is_empty_.load(std::memory_order_relaxed); }

   private:
    std::mutex mutex_;
    std::vector<AddressedNotice> notices_;
    std::atomic<bool> is_empty_ = true;
  };

  Charge charge_datagram(const FragmentSummary& summary, SourceUsage usage, BucketTime now);
  /// Counts a new datagram from an address of `part` as demand, and returns its budget, or null if it needs none.
  DatagramBudget* select_budget(const FragmentSummary& summary, Part part, bool has_free_datagram, BucketTime now);

  const AddressIndex& address_index_;
  KeyedHash hash_;
  std::array<std::unique_ptr<Shard>, kShardCount> shards_;
  /// How many sources with a datagram have each remainder of their hash. Relaxed: a stale 0 orders a fragment before
  /// the concurrent one that inserts its source.
  std::vector<std::atomic<uint8_t>> source_counts_ = std::vector<std::atomic<uint8_t>>(kSourceSlotCount);
  std::array<TokenBucket, kPartCount> notice_budgets_{};
  DatagramBudget unknown_address_budget_;
  DatagramBudget weak_address_budget_;
  DatagramBudget strong_address_budget_;
  std::array<FloodLimit, kWeakAddress> flood_limits_;
  NoticeQueue inbox_;
  NoticeQueue outbox_;
  std::atomic<size_t> used_shard_count_ = 0;
  std::atomic<Instant> next_sweep_time_ = Instant::min();
  std::atomic<bool> has_silent_filter_ = false;
};

}  // namespace seawall::filter
