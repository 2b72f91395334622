#include "filter/fragments/fragment_buffer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <numeric>

#include "filter/fragments/release_window.h"

namespace seawall::filter {
namespace {

using Outcome = FragmentGroup::Outcome;

// The memory for the records of a datagram and of a fragment, with the allocator's overhead.
constexpr size_t kDatagramOverhead = 512;
constexpr size_t kFragmentOverhead = 96;

/// Notices per second: of one source at one filter, and of the site for each FragmentBuffer::Part.
constexpr uint64_t kSourceNoticeRate = 50'000;
constexpr std::array<uint64_t, 4> kSiteNoticeRates{1, 50'000, 250'000, 1'000'000};

/// A datagram that stays incomplete costs a worker about 4 microseconds in cache misses, so these rates bound the time
/// that a flood can take.
constexpr DatagramBudget::Rates kNormalRates{.total = 50'000, .per_server = 20'000};
/// They replace kNormalRates without a session, under an overload or above kFloodDemandRate.
constexpr DatagramBudget::Rates kFloodRates{.total = 10'000, .per_server = 4000};
/// New datagrams per second in one part that take a third of a worker's time. This acts before a backlog forms.
constexpr uint64_t kFloodDemandRate = 80'000;
constexpr BucketTime kFloodDemandBurst = kBucketSecond / 50;
/// An address with a session or a passed first fragment needs no normal budget with fewer incomplete datagrams.
constexpr size_t kFreeDatagramCount = 8;
/// A datagram that is complete within this time was cheap, and its tokens are refunded.
constexpr Duration kRefundDuration = std::chrono::milliseconds(20);

constexpr BucketTime kBurst = kBucketSecond / 4;
constexpr size_t kQueuedNoticeCountMax = size_t{1} << 16;

template <typename Tag>
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
struct ByPart;
struct BySource;
struct ByChange;
struct ByHash;
struct Source;

/// A fragment that this filter has received, or that `holder` has reported.
struct Arrival {
  FragmentSummary summary;
  FragmentBuffer::Charge charge;
  FragmentHeader header;
  ByteView frame;
  std::optional<FirstFragment> first;
  Endpoint next_hop;
  std::optional<NodeId> holder;
};

struct HeldFragment {
  FragmentRange range;
  Bytes frame;                   ///< Empty once it has left, or if it is at another filter.
  std::optional<NodeId> holder;  ///< That filter.
  bool is_reported = false;
  bool is_grouped = false;  ///< A FragmentGroup has counted it.
};

template <typename Node, typename Tag>
using List = boost::intrusive::list<Node, boost::intrusive::base_hook<ListHook<Tag>>,
                                    boost::intrusive::constant_time_size<false>>;

/// Owns a shard's nodes, by their member `hash`. The buckets are fixed and doubly linked, so a bucket can be
/// prefetched, an erasure reads nothing but its node, and there is no rehash.
template <typename Node>
class NodeTable {
 public:
  NodeTable() = default;
  NodeTable(const NodeTable&) = delete;
  NodeTable& operator=(const NodeTable&) = delete;
  ~NodeTable() {
    for (auto& bucket : buckets_) bucket.clear_and_dispose(std::default_delete<Node>());
  }

  bool is_empty() const { return node_count_ == 0; }
  void prefetch_bucket(uint64_t hash) const { prefetch_memory(&buckets_[get_bucket_index(hash)]); }

  Node* find_node(uint64_t hash) {
    for (Node& node : buckets_[get_bucket_index(hash)]) {
      if (node.hash == hash) return &node;
    }
    return nullptr;
  }
  /// No node may have `hash` yet.
  Node& insert_node(uint64_t hash) {
    Node& node = *std::make_unique<Node>().release();
    node.hash = hash;
    buckets_[get_bucket_index(hash)].push_back(node);  // push_front would read the first node.
    ++node_count_;
    return node;
  }
  void erase_node(Node& node) {
    std::default_delete<Node>()(&node);  // Its hooks unlink it.
    --node_count_;
  }

 private:
  /// A full shard has under two nodes per bucket.
  static constexpr size_t kBucketCount = 8192;

  static size_t get_bucket_index(uint64_t hash) { return reduce_to_range(hash, kBucketCount); }

  std::array<List<Node, ByHash>, kBucketCount> buckets_;
  size_t node_count_ = 0;
};

struct Datagram : ListHook<ByHash>, ListHook<ByPart>, ListHook<BySource>, ListHook<ByChange> {
  bool has_first_fragment() const { return !fragments.empty() && fragments.front().range.offset == 0; }

  bool has_frames() const {
    return std::ranges::any_of(fragments, [](const HeldFragment& fragment) { return !fragment.frame.empty(); });
  }

  bool is_complete() const {
    const auto has_gap = [](const HeldFragment& left, const HeldFragment& right) {
      return left.range.get_end() != right.range.offset;
    };
    return has_first_fragment() && fragments.back().range.is_last &&
           std::ranges::adjacent_find(fragments, has_gap) == fragments.end();
  }

  /// Returns null if `range` overlaps a fragment or contradicts the datagram's length. A server would discard both.
  HeldFragment* try_insert_range(FragmentRange range) {
    auto* next = std::ranges::upper_bound(fragments, range.offset, {},
                                          [](const HeldFragment& fragment) { return fragment.range.offset; });
    const auto precedes = [](FragmentRange left, FragmentRange right) {
      return !left.is_last && left.get_end() <= right.offset;
    };
    if (range.size == 0 || fragments.size() == FragmentBuffer::kFragmentCountMax ||
        (next != fragments.begin() && !precedes(std::prev(next)->range, range)) ||
        (next != fragments.end() && !precedes(range, next->range))) {
      return nullptr;
    }
    return fragments.insert(next, {range});
  }

  DatagramKey key;
  uint64_t hash = 0;
  uint64_t pair_hash = 0;
  Source* source = nullptr;
  Endpoint next_hop;  ///< For the router that sent its latest fragment.
  Instant expiry;
  DatagramBudget* charged_budget = nullptr;
  DatagramBudget::Target charged_target;
  Instant refund_end = Instant::min();
  size_t size = 0;
  uint8_t part = 0;
  bool is_split = false;  ///< Other filters may know of it.
  std::optional<FirstFragment> first;
  absl::InlinedVector<HeldFragment, 3> fragments;  ///< By offset.
};

/// Datagrams from the oldest to the newest, and their memory.
template <typename Tag>
struct DatagramQueue {
  List<Datagram, Tag> datagrams;
  size_t size = 0;
};

/// A remote address and a server.
struct Source : ListHook<ByHash>, DatagramQueue<BySource> {
  uint64_t hash = 0;  ///< From AddressIndex::hash_pair.
  TokenBucket notice_budget{};
  size_t datagram_count = 0;
  bool has_passed_first_fragment = false;
};

/// Returns whether servers limit the distance between the datagram's fragments; see ReleaseWindow.
bool has_distance_limit(const DatagramKey& key) { return key.source.is_ipv4(); }

DatagramBudget::Priority get_priority(Reason reason) {
  if (reason == Reason::kAllowRule || reason == Reason::kExpectedReply) return DatagramBudget::kAllowedOrExpected;
  const bool is_known = reason < Reason::kExpectedReply && reason != Reason::kAdmitted;
  return is_known ? DatagramBudget::kKnownFlow : DatagramBudget::kFirstAttempt;
}

}  // namespace

/// The datagrams of some of the sources.
class FragmentBuffer::Shard {
 public:
  explicit Shard(FragmentBuffer& buffer) : buffer_(buffer) {}

  bool add_fragment(const Arrival& arrival, Instant now, std::vector<FragmentGroup>& groups) {
    const std::scoped_lock lock(mutex_);
    Datagram* const found = find_or_insert_datagram(arrival, now);
    HeldFragment* const fragment = found != nullptr ? found->try_insert_range(arrival.header.range) : nullptr;
    if (fragment == nullptr) return false;
    Datagram& datagram = *found;
    fragment->frame.assign(arrival.frame.begin(), arrival.frame.end());
    fragment->holder = arrival.holder;
    add_size(datagram, kFragmentOverhead + arrival.frame.size());
    datagram.is_split = datagram.is_split || arrival.holder;
    if (!arrival.holder) datagram.next_hop = arrival.next_hop;
    if (arrival.first) datagram.first = arrival.first;
    if (datagram.part == kUnknownAddress && datagram.has_first_fragment()) {
      set_part(datagram, kPassedFirstFragment, now);
      datagram.source->has_passed_first_fragment = true;
    }
    mark_changed(datagram);
    const bool is_complete = datagram.is_complete();
    if (is_complete && now < datagram.refund_end) datagram.charged_budget->refund_datagram(datagram.charged_target);
    if (datagram.first && is_complete) {
      take_complete_group(datagram, now, groups);
      if (!datagram.is_split) erase_datagram(datagram, groups);  // Otherwise a sweep must report its last fragments.
    }
    evict_datagrams(arrival.summary.pair_hash, groups);
    return true;
  }

  void handle_release(const AddressedNotice& notice, uint64_t pair_hash, std::vector<FragmentGroup>& groups) {
    const std::scoped_lock lock(mutex_);
    const FragmentHeader& header = notice.header;
    if (window_.try_acknowledge(pair_hash, header)) return;
    Datagram* const found = datagrams_.find_node(hash_datagram(header.key, pair_hash));
    if (found == nullptr) return;
    Datagram& datagram = *found;
    auto* fragment = std::ranges::find(datagram.fragments, header.range, &HeldFragment::range);
    if (fragment == datagram.fragments.end() || fragment->frame.empty() || !fragment->is_reported) return;
    groups.push_back({.outcome = Outcome::kReleased, .key = header.key, .next_hop = datagram.next_hop});
    groups.back().frames.push_back(std::move(fragment->frame));
    if (has_distance_limit(header.key)) groups.back().releases.push_back(notice);
    fragment->is_grouped = true;
    mark_changed(datagram);
  }

  void sweep_datagrams(Instant now, uint32_t filters_in_use, std::vector<FragmentGroup>& groups,
                       std::vector<AddressedNotice>& notices) {
    const std::scoped_lock lock(mutex_);
    if (!window_.is_empty()) {
      window_.take_due_groups(now, groups);
      if (window_.is_empty()) buffer_.used_shard_count_.fetch_sub(1, std::memory_order_relaxed);
    }
    const bool has_silent_filter = buffer_.has_silent_filter_.load(std::memory_order_relaxed);
    if (!std::exchange(had_silent_filter_, has_silent_filter) && has_silent_filter) {
      for (const Part part : {kWeakAddress, kStrongAddress}) {
        for (Datagram& datagram : parts_.at(part).datagrams) mark_changed(datagram);
      }
    }
    while (!changed_datagrams_.empty()) {
      Datagram& datagram = changed_datagrams_.front();
      changed_datagrams_.pop_front();
      if (datagram.has_first_fragment()) report_fragments(datagram, to_bucket_time(now), filters_in_use, notices);
      if (has_silent_filter && datagram.part >= kWeakAddress) take_group(datagram, Outcome::kUndecided, groups);
      if (datagram.is_complete() && !datagram.has_frames()) erase_datagram(datagram, groups);
    }
    for (auto& part : parts_) {
      while (!part.datagrams.empty() && part.datagrams.front().expiry <= now) {
        erase_datagram(part.datagrams.front(), groups);
      }
    }
  }

  void list_reported_fragments(Part part, NodeId filter, std::vector<AddressedNotice>& notices) {
    const std::scoped_lock lock(mutex_);
    for (const Datagram& datagram : parts_.at(part).datagrams) {
      if (notices.size() >= kQueuedNoticeCountMax / 2) return;
      for (const HeldFragment& fragment : datagram.fragments) {
        if (fragment.is_reported) notices.push_back({{{datagram.key, fragment.range}}, filter});
      }
    }
  }

 private:
  uint64_t hash_datagram(const DatagramKey& key, uint64_t pair_hash) const {
    return buffer_.hash_(std::array{pair_hash, key.source.low, uint64_t{key.identification}});
  }

  void mark_changed(Datagram& datagram) {
    if (!datagram.ListHook<ByChange>::is_linked()) changed_datagrams_.push_back(datagram);
  }

  /// Returns null if the datagram is new and exceeds the budgets.
  Datagram* find_or_insert_datagram(const Arrival& arrival, Instant now) {
    const uint64_t pair_hash = arrival.summary.pair_hash;
    const uint64_t hash = hash_datagram(arrival.header.key, pair_hash);
    datagrams_.prefetch_bucket(hash);
    sources_.prefetch_bucket(pair_hash);
    Charge charge = arrival.charge;
    Source* source =
        get_source_count(pair_hash).load(std::memory_order_relaxed) == 0 ? nullptr : sources_.find_node(pair_hash);
    if (Datagram* const found = source != nullptr ? datagrams_.find_node(hash) : nullptr) {
      // With a budget, another worker has inserted the datagram since charge_fragment.
      if (charge.budget != nullptr) charge.budget->refund_datagram(arrival.summary.target);
      return found;
    }
    if (arrival.header.range.size == 0) return nullptr;
    if (charge.outcome == Charge::Outcome::kDeferred) {
      const SourceUsage usage =
          source != nullptr ? SourceUsage{source->datagram_count, source->has_passed_first_fragment} : SourceUsage{};
      charge = buffer_.charge_datagram(arrival.summary, usage, to_bucket_time(now));
    }
    if (charge.outcome == Charge::Outcome::kRefused) return nullptr;
    if (datagrams_.is_empty()) buffer_.used_shard_count_.fetch_add(1, std::memory_order_relaxed);
    if (source == nullptr) {
      get_source_count(pair_hash).fetch_add(1, std::memory_order_relaxed);
      source = &sources_.insert_node(pair_hash);
    }
    Datagram& datagram = datagrams_.insert_node(hash);
    datagram.key = arrival.header.key;
    datagram.charged_budget = charge.budget;
    datagram.charged_target = arrival.summary.target;
    if (charge.budget != nullptr) datagram.refund_end = now + kRefundDuration;
    datagram.pair_hash = pair_hash;
    datagram.source = source;
    datagram.source->datagrams.push_back(datagram);
    ++datagram.source->datagram_count;
    set_part(datagram, charge.part, now);
    add_size(datagram, kDatagramOverhead);
    return &datagram;
  }

  std::atomic<uint8_t>& get_source_count(uint64_t pair_hash) const {
    return buffer_.source_counts_[pair_hash % kSourceSlotCount];
  }

  void set_part(Datagram& datagram, Part part, Instant now) {
    datagram.ListHook<ByPart>::unlink();
    parts_.at(datagram.part).size -= datagram.size;
    parts_.at(part).size += datagram.size;
    parts_.at(part).datagrams.push_back(datagram);
    datagram.part = part;
    datagram.expiry = now + kTimeout;
  }

  void add_size(Datagram& datagram, size_t size) {
    datagram.size += size;
    parts_.at(datagram.part).size += size;
    datagram.source->size += size;
  }

  /// Moves the fragments that no group has counted to a new one.
  static void take_group(Datagram& datagram, Outcome outcome, std::vector<FragmentGroup>& groups) {
    FragmentGroup group{
        .outcome = outcome, .key = datagram.key, .first = datagram.first, .next_hop = datagram.next_hop};
    for (HeldFragment& fragment : datagram.fragments) {
      if ((fragment.holder && !datagram.first) || std::exchange(fragment.is_grouped, true)) continue;
      ++group.fragment_count;
      group.later_fragment_count += fragment.range.offset != 0 ? 1 : 0;
      group.data_size += fragment.range.size;
      if (!fragment.frame.empty()) group.frames.push_back(std::move(fragment.frame));
      if (fragment.holder && outcome == Outcome::kUndecided) {
        group.releases.push_back({{{datagram.key, fragment.range}, true}, fragment.holder});
      }
    }
    if (!group.frames.empty() || !group.releases.empty()) groups.push_back(std::move(group));
  }

  /// Passes the group through window_ if several filters are to send it.
  void take_complete_group(Datagram& datagram, Instant now, std::vector<FragmentGroup>& groups) {
    const size_t group_count = groups.size();
    take_group(datagram, Outcome::kUndecided, groups);
    if (groups.size() == group_count || groups.back().frames.empty() || groups.back().releases.empty() ||
        !has_distance_limit(datagram.key)) {
      return;
    }
    FragmentGroup group = std::move(groups.back());
    groups.pop_back();
    if (window_.is_empty()) buffer_.used_shard_count_.fetch_add(1, std::memory_order_relaxed);
    window_.add_group(datagram.pair_hash, std::move(group), now, groups);
  }

  void report_fragments(Datagram& datagram, BucketTime now, uint32_t filters_in_use,
                        std::vector<AddressedNotice>& notices) {
    TokenBucket& source_budget = datagram.source->notice_budget;
    TokenBucket& site_budget = buffer_.notice_budgets_.at(datagram.part);
    for (HeldFragment& fragment : datagram.fragments) {
      if (fragment.is_reported || fragment.holder) continue;
      if (!source_budget.try_take(now, compute_cost(kSourceNoticeRate, 1), kBurst) ||
          !site_budget.try_take(now, compute_cost(kSiteNoticeRates.at(datagram.part), filters_in_use), kBurst)) {
        return;
      }
      notices.push_back({{{datagram.key, fragment.range}}});
      fragment.is_reported = datagram.is_split = true;
    }
  }

  /// Datagrams expire and are evicted in the order of their part, when their memory has left the cache.
  void prefetch_for_erasure(Datagram& datagram) {
    prefetch_memory(datagram.source);
    prefetch_memory(&get_source_count(datagram.pair_hash));
    for (const HeldFragment& fragment : datagram.fragments) prefetch_memory(fragment.frame.data());
    auto& datagrams = parts_.at(datagram.part).datagrams;
    const auto next = std::next(datagrams.iterator_to(datagram));
    if (next == datagrams.end()) return;
    for (size_t offset = 0; offset < sizeof(Datagram); offset += 64) {
      prefetch_memory(reinterpret_cast<const uint8_t*>(&*next) + offset);
    }
  }

  void erase_datagram(Datagram& datagram, std::vector<FragmentGroup>& groups) {
    prefetch_for_erasure(datagram);
    take_group(datagram, Outcome::kDiscarded, groups);
    parts_.at(datagram.part).size -= datagram.size;
    Source& source = *datagram.source;
    source.size -= datagram.size;
    datagrams_.erase_node(datagram);
    if (--source.datagram_count == 0) {
      get_source_count(source.hash).fetch_sub(1, std::memory_order_relaxed);
      sources_.erase_node(source);
    }
    if (datagrams_.is_empty()) buffer_.used_shard_count_.fetch_sub(1, std::memory_order_relaxed);
  }

  /// A source above its limit loses its own oldest datagram, and a full shard the oldest of its largest part.
  void evict_datagrams(uint64_t pair_hash, std::vector<FragmentGroup>& groups) {
    if (Source* const source = sources_.find_node(pair_hash)) {
      for (size_t size = source->size; size > kSourceSizeMax;) {
        size -= source->datagrams.front().size;
        erase_datagram(source->datagrams.front(), groups);
      }
    }
    const auto add_part_size = [](size_t sum, const auto& part) { return sum + part.size; };
    while (std::accumulate(parts_.begin(), parts_.end(), size_t{0}, add_part_size) > kSizeMax / kShardCount) {
      erase_datagram(std::ranges::max_element(parts_, {}, &DatagramQueue<ByPart>::size)->datagrams.front(), groups);
    }
  }

  FragmentBuffer& buffer_;
  std::mutex mutex_;
  std::array<DatagramQueue<ByPart>, kPartCount> parts_;
  NodeTable<Source> sources_;
  List<Datagram, ByChange> changed_datagrams_;  ///< Since the last sweep.
  NodeTable<Datagram> datagrams_;
  ReleaseWindow window_;  ///< While it is in use, it counts as one more in used_shard_count_.
  bool had_silent_filter_ = false;
};

FragmentBuffer::FragmentBuffer(const AddressIndex& address_index, const KeyedHash& hash)
    : address_index_(address_index),
      hash_(hash),
      unknown_address_budget_(kNormalRates),
      weak_address_budget_(kNormalRates),
      strong_address_budget_(kNormalRates),
      flood_limits_{FloodLimit{DatagramBudget(kFloodRates)}, FloodLimit{DatagramBudget(kFloodRates)}} {
  for (auto& shard : shards_) shard = std::make_unique<Shard>(*this);
}

FragmentBuffer::~FragmentBuffer() = default;

inline DatagramBudget* FragmentBuffer::select_budget(const FragmentSummary& summary, Part part, bool has_free_datagram,
                                                     BucketTime now) {
  if (part != kUnknownAddress) {
    if (has_free_datagram) return nullptr;
    return part == kWeakAddress ? &weak_address_budget_ : &strong_address_budget_;
  }
  // That filter has charged it, and kSiteNoticeRates bound its notices.
  if (summary.is_at_other_filter && summary.is_first) return nullptr;
  FloodLimit& limit = flood_limits_[summary.is_first ? kPassedFirstFragment : kUnknownAddress];
  limit.demand.try_take(now, compute_cost(kFloodDemandRate, 1), 2 * kFloodDemandBurst);
  if (summary.is_overloaded || limit.demand.get_debt(now) > kFloodDemandBurst) return &limit.budget;
  // Admission has charged a first fragment to its own service.
  return summary.is_first || has_free_datagram ? nullptr : &unknown_address_budget_;
}

FragmentBuffer::Charge FragmentBuffer::charge_datagram(const FragmentSummary& summary, SourceUsage usage,
                                                       BucketTime now) {
  const PairLevel level = address_index_.find(summary.pair_hash);
  const Part session_part = level == PairLevel::kWeak ? kWeakAddress : kStrongAddress;
  const Part part = level == PairLevel::kNone ? kUnknownAddress : session_part;
  const bool has_free_datagram =
      (part != kUnknownAddress || usage.has_passed_first_fragment) && usage.datagram_count < kFreeDatagramCount;
  DatagramBudget* const budget = select_budget(summary, part, has_free_datagram, now);
  if (budget == nullptr) return {Charge::Outcome::kAccepted, part};
  DatagramBudget::Priority priority = has_free_datagram ? DatagramBudget::kKnownFlow : DatagramBudget::kFirstAttempt;
  if (summary.is_first) priority = get_priority(summary.reason);
  if (summary.has_allowed_source) priority = DatagramBudget::kAllowedOrExpected;
  if (part != kUnknownAddress) priority = DatagramBudget::kFirstAttempt;
  if (!budget->try_charge_datagram(summary.target, priority, now)) return {Charge::Outcome::kRefused};
  return {Charge::Outcome::kAccepted, part, budget};
}

[[gnu::flatten]] FragmentBuffer::Charge FragmentBuffer::charge_fragment(const FragmentSummary& summary, Instant now) {
  if (source_counts_[summary.pair_hash % kSourceSlotCount].load(std::memory_order_relaxed) != 0) return {};
  return charge_datagram(summary, {}, to_bucket_time(now));
}

bool FragmentBuffer::add_fragment(const FragmentSummary& summary, const Charge& charge, const FragmentHeader& header,
                                  ByteView frame, const std::optional<FirstFragment>& first, const Endpoint& next_hop,
                                  Instant now, std::vector<FragmentGroup>& groups) {
  return shards_.at(summary.pair_hash % kShardCount)
      ->add_fragment({summary, charge, header, frame, first, next_hop}, now, groups);
}

void FragmentBuffer::sweep_datagrams(Instant now, uint32_t filters_in_use, std::vector<FragmentGroup>& groups) {
  Instant sweep_time = next_sweep_time_.load(std::memory_order_relaxed);
  if (now < sweep_time || !next_sweep_time_.compare_exchange_strong(sweep_time, now + kSweepInterval)) return;
  for (const AddressedNotice& notice : inbox_.take_notices()) {
    FragmentSummary summary = hash_fragment(notice.header.key.source, notice.header.key.destination, 0);
    Shard& shard = *shards_.at(summary.pair_hash % kShardCount);
    if (notice.is_release) {
      shard.handle_release(notice, summary.pair_hash, groups);
    } else {
      summary.is_first = notice.header.range.offset == 0;
      summary.is_at_other_filter = true;
      shard.add_fragment({.summary = summary, .header = notice.header, .holder = notice.filter}, now, groups);
    }
  }
  std::vector<AddressedNotice> notices;
  for (const auto& shard : shards_) shard->sweep_datagrams(now, filters_in_use, groups, notices);
  queue_notices(notices);
}

void FragmentBuffer::repeat_notices(NodeId filter) {
  std::vector<AddressedNotice> notices;
  for (const Part part : {kStrongAddress, kWeakAddress, kPassedFirstFragment}) {
    for (const auto& shard : shards_) shard->list_reported_fragments(part, filter, notices);
  }
  queue_notices(notices);
}

void FragmentBuffer::NoticeQueue::append_notices(std::span<const AddressedNotice> notices) {
  if (notices.empty()) return;
  const std::scoped_lock lock(mutex_);
  notices = notices.first(std::min(notices.size(), kQueuedNoticeCountMax - notices_.size()));
  notices_.insert(notices_.end(), notices.begin(), notices.end());
  is_empty_.store(false, std::memory_order_relaxed);
}

std::vector<AddressedNotice> FragmentBuffer::NoticeQueue::take_notices() {
  const std::scoped_lock lock(mutex_);
  is_empty_.store(true, std::memory_order_relaxed);
  return std::exchange(notices_, {});
}

}  // namespace seawall::filter
