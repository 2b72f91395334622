#include "tracker/summary_router.h"

#include <algorithm>

#include "base/branchless.h"

namespace seawall::tracker {
namespace {

/// Returns the site of the tracker that receives at `endpoint`. It is empty unless every node has one.
std::string find_site(const ClusterConfig& cluster, const Endpoint& endpoint) {
  std::string site;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.site.empty()) return "";
    for (size_t worker_index = 0; node.role == Role::kTracker && worker_index < node.worker_count; ++worker_index) {
      if (get_summary_endpoint(node, worker_index) == endpoint) site = node.site;
    }
  }
  return site;
}

}  // namespace

SummaryRouter::SummaryRouter(const HashKey& hash_key, const Endpoint& local_endpoint, size_t log_bytes)
    : hash_(hash_key), outboxes_{{local_endpoint}}, log_(log_bytes) {}

void SummaryRouter::set_trackers(const ClusterConfig& cluster, const std::bitset<kNodeCountMax>& usable_trackers,
                                 Instant now) {
  OwnerTable owners{};
  peers_.clear();
  has_work_stealing_ = false;
  std::vector<uint64_t> best_scores(kOwnerSlotCount);
  // Both directions of a flow are mirrored at its server's site, so its owner is there.
  const std::string site = find_site(cluster, outboxes_.front().destination);
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role != Role::kTracker || !usable_trackers[node.id] || (!site.empty() && node.site != site)) continue;
    has_work_stealing_ = has_work_stealing_ || node.worker_count > 1;
    for (size_t worker_index = 0; worker_index < node.worker_count; ++worker_index) {
      const uint16_t outbox_index = find_or_add_outbox(get_summary_endpoint(node, worker_index));
      if (outbox_index != 0) peers_.push_back(outboxes_[outbox_index].destination);
      for (size_t slot = 0; slot < kOwnerSlotCount; ++slot) {
        const uint64_t score = hash_(uint64_t{node.id} << 32U | worker_index, slot);
        if (score < best_scores[slot]) continue;
        best_scores[slot] = score;
        owners[slot] = outbox_index;
      }
    }
  }
  if (owners == owners_) return;
  OwnerSlotSet moved_slots;
  for (size_t slot = 0; slot < kOwnerSlotCount; ++slot) moved_slots[slot] = owners[slot] != owners_[slot];
  log_.start_replay(moved_slots, now);
  previous_owners_ = std::exchange(owners_, owners);
  handover_end_ = now + kHandoverDuration;
}

uint16_t SummaryRouter::find_or_add_outbox(const Endpoint& destination) {
  const auto index = std::ranges::find(outboxes_, destination, &Outbox::destination) - outboxes_.begin();
  if (index == std::ssize(outboxes_)) outboxes_.push_back({destination});
  return static_cast<uint16_t>(index);
}

template <bool IsResent>
void SummaryRouter::route_in_batches(std::span<const FlowSummary> summaries, Instant now,
                                     std::vector<FlowSummary>& owned) {
  for (size_t offset = 0; offset < summaries.size(); offset += kBatchSizeMax) {
    const auto batch = summaries.subspan(offset, std::min(kBatchSizeMax, summaries.size() - offset));
    route_batch(batch, !IsResent && now < handover_end_, owned);
    if (!IsResent) log_.append_summaries(batch, batch_slots_.data(), now);
  }
}

void SummaryRouter::route_summaries(std::span<const FlowSummary> summaries, Instant now,
                                    std::vector<FlowSummary>& owned) {
  route_in_batches<false>(summaries, now, owned);
}

size_t SummaryRouter::resend_summaries(const SessionTable& table, Instant now, Duration shortest_timeout,
                                       std::vector<FlowSummary>& owned) {
  std::vector<FlowSummary> summaries;
  log_.continue_replay(now, shortest_timeout, summaries);
  std::vector<SessionKey> keys(summaries.size());
  std::ranges::transform(summaries, keys.begin(), &FlowSummary::key);
  std::vector<StoredSession> sessions(keys.size());
  table.find_batch(keys, sessions);
  size_t count = 0;
  for (size_t index = 0; index < summaries.size(); ++index) {
    if (sessions[index].entry.value.proof != ProofLevel::kStrong) summaries[count++] = summaries[index];
  }
  route_in_batches<true>(std::span(summaries).first(count), now, owned);
  return count;
}

[[gnu::flatten]] void SummaryRouter::route_batch(std::span<const FlowSummary> summaries, bool is_handover,
                                                 std::vector<FlowSummary>& owned) {
  struct Delivery {
    const FlowSummary* summary;
    size_t outbox_index;
  };
  // Owners are random, so the two kinds of delivery are separated without a branch.
  std::array<Delivery, 2 * kBatchSizeMax> remote;           // NOLINT(*-member-init): written before it is read
  std::array<const FlowSummary*, kBatchSizeMax + 1> local;  // NOLINT(*-member-init)
  size_t remote_count = 0;
  size_t local_count = 0;
  const auto add_delivery = [&](const FlowSummary& summary, size_t outbox_index) {
    remote[remote_count] = {&summary, outbox_index};
    local[local_count] = &summary;
    remote_count += to_opaque_count(outbox_index != 0);
    local_count += to_opaque_count(outbox_index == 0);
  };
  const KeyedHash hash = hash_;  // A copy, which the stores below cannot alias.
  uint16_t* slots = batch_slots_.data();
  for (const FlowSummary& summary : summaries) {
    // One worker must see all companions of a remote address, or of an IPv6 /64, in order to limit them.
    const SessionKey& key = summary.key;
    const uint64_t owner_hash = summary.is_companion
                                    ? hash(key.is_ipv4() ? key.remote.low : key.remote.high, key.server.low)
                                    : hash_session_key(hash, key);
    *slots++ = static_cast<uint16_t>(owner_hash % kOwnerSlotCount);
  }
  // A loop of its own, because the address of each store depends on the previous owner, and loads wait for it.
  slots = batch_slots_.data();
  for (const FlowSummary& summary : summaries) {
    const size_t slot = *slots++;
    add_delivery(summary, owners_[slot]);
    if (is_handover && previous_owners_[slot] != owners_[slot]) add_delivery(summary, previous_owners_[slot]);
  }
  for (const FlowSummary* summary : std::span(local).first(local_count)) owned.push_back(*summary);
  Outbox* const outboxes = outboxes_.data();
  for (const Delivery delivery : std::span(remote).first(remote_count)) {
    append_summary(*delivery.summary, outboxes[delivery.outbox_index]);
  }
}

inline void SummaryRouter::append_summary(const FlowSummary& summary, Outbox& outbox) {
  size_t size = outbox.size;
  if (outbox.buffer.size() < size + kBlockSize) outbox.buffer.resize(2 * size + kBlockSize);
  uint8_t* const buffer = outbox.buffer.data();
  if (const size_t free_size = kBlockSize - size % kBlockSize; free_size < kSummarySizeMax) {
    std::memset(buffer + size, 0, free_size);
    size += free_size;
  }
  outbox.size = size + encode_summary(summary, buffer + size);
}

void SummaryRouter::remove_unsent_summaries(const std::function<bool(const FlowSummary&)>& is_outdated) {
  for (Outbox& outbox : get_outboxes()) {
    const ByteView blocks = outbox.take_blocks();
    const Bytes encoded(blocks.begin(), blocks.end());
    for (size_t offset = 0; offset < encoded.size(); offset += kBlockSize) {
      ByteView block = ByteView(encoded).subspan(offset, std::min(kBlockSize, encoded.size() - offset));
      for (FlowSummary summary; decode_summary(block, summary);) {
        if (!is_outdated(summary)) append_summary(summary, outbox);
      }
    }
  }
}

}  // namespace seawall::tracker
