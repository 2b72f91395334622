#include "soft_state/handover_log.h"

#include <algorithm>
#include <array>
#include <utility>

namespace seawall::soft_state {
namespace {

/// Shortens `flows` to `count`.
void drop_flood_flows(std::vector<Hint>& flows, size_t count) {
  constexpr int kIndexBitCount = 12;
  constexpr uint32_t kFlowsPerLoadLevel = 8;  // A popular server's joins are no flood.
  std::array<uint32_t, size_t{1} << kIndexBitCount> counts_by_server{};
  const auto get_count = [&](const Hint& flow) -> uint32_t& {
    return counts_by_server[(flow.key.server.high + flow.key.server.low) * 0x9e37'79b9'7f4a'7c15 >>
                            (64 - kIndexBitCount)];
  };
  for (const Hint& flow : flows) ++get_count(flow);
  // The load level, the rank and the index, in one word each.
  std::vector<uint64_t> order(flows.size());
  for (size_t index = 0; index < flows.size(); ++index) {
    order[index] =
        uint64_t{get_count(flows[index]) / kFlowsPerLoadLevel} << 40 | uint64_t{flows[index].rank} << 32 | index;
  }
  const auto end = order.begin() + static_cast<ptrdiff_t>(count);
  std::ranges::nth_element(order, end);
  std::vector<Hint> kept(count);
  std::transform(order.begin(), end, kept.begin(), [&](uint64_t word) { return flows[static_cast<uint32_t>(word)]; });
  flows = std::move(kept);
}

}  // namespace

void HandoverLog::append_flows(std::vector<Hint> flows, const Context& context) {
  const int64_t site_count_max = context.has_busy_worker ? kBusySiteFlowCountMax : kSiteFlowCountMax;
  const Duration flow_interval = retention_ * context.filters_in_use / site_count_max;
  rate_clock_ = std::max(rate_clock_, context.now - retention_);
  const size_t count = std::min<size_t>(flows.size(), (context.now - rate_clock_) / flow_interval);
  if (count == 0) return;
  if (count < flows.size()) drop_flood_flows(flows, count);
  rate_clock_ += flow_interval * std::ssize(flows);
  flow_count_ += count;
  ++unstreamed_chunk_count_;
  chunks_.push_back({context.now, count, std::make_shared<Bytes>(encode_message(HintList{std::move(flows)}))});
}

void HandoverLog::send_all_flows(const NodeSet& targets, const Context& context) {
  for (Chunk& chunk : chunks_) {
    context.send_encoded_message(targets, chunk.message);
    chunk.recipients |= targets;
  }
}

void HandoverLog::send_flows(const Context& context) {
  const size_t flow_count_max = kSiteFlowCountMax / context.filters_in_use;
  while (!chunks_.empty() && (flow_count_ > flow_count_max || context.now - chunks_.front().time > retention_)) {
    flow_count_ -= chunks_.front().flow_count;
    unstreamed_chunk_count_ -= chunks_.front().is_streamed ? 0 : 1;
    chunks_.pop_front();
  }
  if (!is_streaming(context.now) || context.now < get_send_time(context)) return;
  const Instant previous_send_time = std::exchange(send_time_, context.now);
  const size_t burst_size = (context.has_busy_worker ? kBusySiteBurstSize : kSiteBurstSize) / context.filters_in_use;
  auto chunk = chunks_.end();
  for (size_t count = 0; unstreamed_chunk_count_ > 0 && count < burst_size;) {
    --chunk;
    if (chunk->is_streamed) continue;
    --unstreamed_chunk_count_;
    if (chunk->time <= previous_send_time) count += chunk->flow_count;
  }
  for (; chunk != chunks_.end(); ++chunk) {
    if (std::exchange(chunk->is_streamed, true)) continue;
    context.send_encoded_message(context.other_filters & ~chunk->recipients, chunk->message);
  }
}

/// A send costs both sides about 35 us per target, however few flows it has.
Duration HandoverLog::get_send_interval(const Context& context) const {
  constexpr int kAgeDivisor = 16;
  constexpr Duration kIntervalPerFilterMax = std::chrono::milliseconds(4);
  if (!context.has_busy_worker) return {};
  return std::min((send_time_ - streaming_start_) / kAgeDivisor,
                  kIntervalPerFilterMax * static_cast<int>(context.other_filters.count()));
}

std::vector<Hint> HandoverLog::list_flows() const {
  std::vector<Hint> flows;
  for (const Chunk& chunk : chunks_) {
    const Message message = decode_message(*chunk.message);
    std::ranges::copy(std::get<HintList>(message).hints, std::back_inserter(flows));
  }
  return flows;
}

}  // namespace seawall::soft_state
