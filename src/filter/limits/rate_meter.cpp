#include "filter/limits/rate_meter.h"

namespace seawall::filter {
namespace {

// Debts of a flow's own buckets: how far it is ahead of a rate.
constexpr BucketTime kSuspectDebt = kBucketSecond / 10;
constexpr BucketTime kHeavyDebt = kBucketSecond / 4;
constexpr BucketTime kExcessDebt = kBucketSecond / 2;
/// A flow sends about SampleCountdown::kPeriod unmetered packets before each nomination. Staying a suspect for this
/// long after its last burst keeps a pulsed flow from repeating that.
constexpr BucketTime kSuspicionDuration = 10 * kBucketSecond;

/// A shared flow is reported whenever it has used this much of a limit.
constexpr uint32_t kReportedMicrosecondsMin = 1'000'000 / 32;
/// Below kExcessDebt, so that usage that has waited for room in the queue does not look like a burst.
constexpr uint32_t kReportedMicrosecondsMax = 1'000'000 / 4;
/// All filters spend the same tokens until their reports arrive. The flow repays that, up to this debt.
constexpr BucketTime kSharedDebtMax = 8 * kBucketSecond;

}  // namespace

// The debt is a time, so it shrinks when a push raises the rate. A lower rate applies only to later packets.
void RateMeter::Bucket::set_rate(uint32_t new_rate, bool is_new_rule_set, BucketTime now) {
  if (rate.load(std::memory_order_relaxed) == new_rate) return;
  const uint32_t old_rate = rate.exchange(new_rate, std::memory_order_relaxed);
  if (!is_new_rule_set || new_rate <= old_rate) return;
  tokens.refund(static_cast<BucketTime>(static_cast<double>(tokens.get_debt(now)) * (new_rate - old_rate) / new_rate));
}

uint32_t RateMeter::Bucket::get_unreported_microseconds() const {
  return std::min<uint64_t>(uint64_t{1'000'000} * unreported_count.load(std::memory_order_relaxed) /
                                std::max(rate.load(std::memory_order_relaxed), 1U),
                            kReportedMicrosecondsMax);
}

void RateMeter::Meter::set_rate(rules::TrafficRate rate, bool is_new_rule_set, BucketTime now) {
  packets.set_rate(rate.packets_per_second, is_new_rule_set, now);
  bytes.set_rate(rate.bytes_per_second, is_new_rule_set, now);
}

void RateMeter::Meter::add_packets(uint32_t count, uint32_t size, rules::TrafficRate rate, BucketTime now,
                                   bool is_shared) {
  const auto add = [&](Bucket& bucket, uint32_t token_rate, uint32_t token_count) {
    bucket.tokens.try_take(now, token_rate == 0 ? kBucketSecond : compute_cost(token_rate, 1, token_count),
                           kExcessDebt);
    if (is_shared) bucket.unreported_count.fetch_add(token_count, std::memory_order_relaxed);
  };
  add(packets, rate.packets_per_second, count);
  add(bytes, rate.bytes_per_second, count * size);
}

void RateMeter::Meter::reset() {
  for (Bucket* bucket : {&packets, &bytes}) {
    bucket->tokens.reset();
    bucket->unreported_count.store(0, std::memory_order_relaxed);
  }
}

size_t RateMeter::find_way(uint64_t flow_hash) const {
  const auto& cells = cells_[get_set_index(flow_hash)];
  size_t way = 0;
  while (way < kWayCount && cells[way].flow_hash.load(std::memory_order_relaxed) != flow_hash) ++way;
  return way;
}

void RateMeter::keep_suspects(BucketTime now) {
  if (!has_suspects(now + kBucketSecond)) suspects_until_.store(now + 2 * kBucketSecond, std::memory_order_relaxed);
}

size_t RateMeter::find_or_insert_way(uint64_t flow_hash, BucketTime now) {
  if (const size_t way = find_way(flow_hash); way != kWayCount) return way;
  auto& cells = cells_[get_set_index(flow_hash)];
  auto& tags = tags_[get_set_index(flow_hash)];
  const auto rank_victim = [now](const Cell& cell) {
    return std::pair(cell.guaranteed.get_debt(now), cell.suspect_until.load(std::memory_order_relaxed));
  };
  const size_t way = std::ranges::min_element(cells, {}, rank_victim) - cells.begin();
  if (cells[way].guaranteed.get_debt(now) > kHeavyDebt) return kWayCount;
  if (tags[way].load(std::memory_order_relaxed) != 0) tags[way].store(0, std::memory_order_relaxed);
  cells[way].flow_hash.store(flow_hash, std::memory_order_relaxed);
  cells[way].shared_until.store(0, std::memory_order_relaxed);
  cells[way].guaranteed.reset();
  return way;
}

void RateMeter::start_metering(uint64_t flow_hash, size_t way, BucketTime now) {
  Cell& cell = cells_[get_set_index(flow_hash)][way];
  cell.guaranteed.reset();
  cell.cap.reset();
  cell.suspect_until.store(now + kSuspicionDuration, std::memory_order_relaxed);
  tags_[get_set_index(flow_hash)][way].store(get_tag(flow_hash), std::memory_order_relaxed);
}

void RateMeter::add_sample(uint64_t flow_hash, uint32_t size, const FlowLimits& limits, BucketTime now,
                           uint32_t count) {
  const size_t way = find_or_insert_way(flow_hash, now);
  if (way == kWayCount) return;
  if (tags_[get_set_index(flow_hash)][way].load(std::memory_order_relaxed) == 0) {
    Meter& meter = cells_[get_set_index(flow_hash)][way].guaranteed;
    meter.add_packets(SampleCountdown::kPeriod * count, size, limits.guaranteed, now);
    if (meter.get_debt(now) <= kSuspectDebt) return;
    start_metering(flow_hash, way, now);
  }
  keep_suspects(now);
}

FlowRate RateMeter::measure(uint64_t flow_hash, uint32_t size, const FlowLimits& limits, BucketTime now,
                            uint32_t count) {
  const size_t way = find_way(flow_hash);
  if (way == kWayCount) return FlowRate::kNormal;
  Cell& cell = cells_[get_set_index(flow_hash)][way];
  const bool is_new_rule_set = cell.rule_version.load(std::memory_order_relaxed) != limits.rule_version;
  if (is_new_rule_set) cell.rule_version.store(limits.rule_version, std::memory_order_relaxed);
  cell.guaranteed.set_rate(limits.guaranteed, is_new_rule_set, now);
  cell.cap.set_rate(limits.cap, is_new_rule_set, now);
  const BucketTime debt = cell.guaranteed.get_debt(now);
  if (debt > kSuspectDebt) {
    cell.suspect_until.store(now + kSuspicionDuration, std::memory_order_relaxed);
  } else if (debt == 0 && now > cell.suspect_until.load(std::memory_order_relaxed)) {
    tags_[get_set_index(flow_hash)][way].store(0, std::memory_order_relaxed);
    return FlowRate::kNormal;
  }
  keep_suspects(now);
  if (cell.cap.get_debt(now) > kExcessDebt) return FlowRate::kOverCap;
  const bool is_shared = now < cell.shared_until.load(std::memory_order_relaxed);
  cell.cap.add_packets(count, size, limits.cap, now, is_shared);
  if (debt <= kExcessDebt) cell.guaranteed.add_packets(count, size, limits.guaranteed, now, is_shared);
  if (is_shared) report_usage(flow_hash, cell);
  if (debt > kExcessDebt) return FlowRate::kExcess;
  return debt > kHeavyDebt ? FlowRate::kHeavy : FlowRate::kNormal;
}

void RateMeter::report_usage(uint64_t flow_hash, Cell& cell) {
  soft_state::FlowUsage usage{flow_hash, cell.rule_version.load(std::memory_order_relaxed)};
  std::ranges::transform(cell.get_buckets(), usage.microseconds.begin(), &Bucket::get_unreported_microseconds);
  if (std::ranges::max(usage.microseconds) < kReportedMicrosecondsMin || !shared_flows_.bounded_push(usage)) return;
  for (Bucket* bucket : cell.get_buckets()) bucket->unreported_count.store(0, std::memory_order_relaxed);
}

std::vector<soft_state::FlowUsage> RateMeter::take_usage() {
  std::vector<soft_state::FlowUsage> flows;
  for (auto* queue : {&shared_flows_, &sampled_flows_}) {
    soft_state::FlowUsage usage;
    for (size_t count = 0; count < kQueueCapacity && queue->pop(usage); ++count) flows.push_back(usage);
  }
  return flows;
}

void RateMeter::add_remote_usage(const soft_state::FlowUsage& usage, BucketTime now) {
  const bool is_shared = std::ranges::max(usage.microseconds) != 0;
  const size_t way = is_shared ? find_or_insert_way(usage.flow_hash, now) : find_way(usage.flow_hash);
  if (way == kWayCount) return;
  Cell& cell = cells_[get_set_index(usage.flow_hash)][way];
  if (tags_[get_set_index(usage.flow_hash)][way].load(std::memory_order_relaxed) == 0) {
    cell.rule_version.store(usage.rule_version, std::memory_order_relaxed);
    start_metering(usage.flow_hash, way, now);
  }
  cell.shared_until.store(now + kSuspicionDuration, std::memory_order_relaxed);
  cell.suspect_until.store(now + kSuspicionDuration, std::memory_order_relaxed);
  if (!is_shared) return;
  keep_suspects(now);
  if (usage.rule_version != cell.rule_version.load(std::memory_order_relaxed)) return;
  for (size_t index = 0; Bucket * bucket : cell.get_buckets()) {
    bucket->tokens.try_take(now, usage.microseconds[index++] * (kBucketSecond / 1'000'000), kSharedDebtMax);
  }
}

}  // namespace seawall::filter
