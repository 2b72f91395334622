#include "tracker/summary_shedder.h"

#include <cmath>
#include <limits>
#include <utility>

#include "session/slot.h"

namespace seawall::tracker {
namespace {

using namespace std::chrono_literals;

constexpr Duration kControlInterval = 5ms;
constexpr Duration kTargetAge = 4ms;
constexpr Duration kLoadHalfLife = 32ms;
/// The allowance is kept for this long after the last overload, so that a pulsed flood finds it in place.
constexpr Duration kActiveDuration = 1s;
constexpr double kAllowancePerSecondMin = 1000;
/// Counting takes time too. If it finds no flooded service in kTrialSeconds, it stops for kPauseDuration.
constexpr double kTrialSeconds = 0.02;
constexpr Duration kPauseDuration = 200ms;
/// Real joins can have this rate. The bound keeps an attacker's own sessions from exempting its flood.
constexpr double kCreditPerSecondMax = 20'000;
/// Each flow is kept once in this many ticks (4 s), which is often enough for its evidence and its hint to last.
constexpr uint32_t kRotationTickCount = 16;

}  // namespace

void SummaryShedder::update_allowance(Duration backlog_age, Instant now, Tick tick) {
  for (FloodedPort& port : std::span(flooded_ports_).first(is_active_ ? flooded_ports_.size() : 0)) {
    if (std::exchange(port.profile, nullptr) != nullptr) add_load(port.load_indexes, port.uncounted_load);
  }
  if (now - interval_start_ >= kControlInterval) end_interval(backlog_age, now);
  if (!is_active_) return;
  const int64_t epoch = now.time_since_epoch() / kLoadHalfLife;
  load_seconds_ += std::chrono::duration<double>(now - batch_time_).count();
  load_seconds_ = std::ldexp(load_seconds_, static_cast<int>(batch_time_.time_since_epoch() / kLoadHalfLife - epoch));
  batch_time_ = now;
  loads_.set_epoch(static_cast<uint32_t>(epoch));
  session_samples_.set_epoch(static_cast<uint32_t>(epoch));
  allowance_ =
      static_cast<uint32_t>(std::clamp<double>(allowance_per_second_ * load_seconds_, kAllowanceMin, UINT32_MAX));
  credit_max_ = static_cast<uint32_t>(kCreditPerSecondMax * load_seconds_);
  rotation_ = tick.value * (0x1'0000 / kRotationTickCount);
}

void SummaryShedder::end_interval(Duration backlog_age, Instant now) {
  const double kept_per_second =
      static_cast<double>(kept_count_) / std::chrono::duration<double>(now - interval_start_).count();
  // A worker that is catching up after a stall is not overloaded.
  const bool is_falling_behind =
      initial_backlog_age_ >= (is_active_ ? kTargetAge : kStartAge) && backlog_age >= initial_backlog_age_;
  if (!is_active_) {
    is_active_ = is_falling_behind && now >= pause_end_;
    has_found_flood_ = false;
    allowance_per_second_ = std::numeric_limits<double>::max();
    last_overload_time_ = batch_time_ = now;
    load_seconds_ = std::chrono::duration<double>(kControlInterval).count() / 16;
  } else if (is_falling_behind && kept_per_second > 2 * kKeptPerSecondMin) {
    allowance_per_second_ =
        std::max(std::min(allowance_per_second_, load_max_ / load_seconds_) / 2, kAllowancePerSecondMin);
  } else if (has_shed_ && (backlog_age < kTargetAge || kept_per_second < kKeptPerSecondMin)) {
    allowance_per_second_ += allowance_per_second_ / 16 + 1;
  }
  if (has_shed_) last_overload_time_ = now;
  if (is_active_ && !has_found_flood_ && load_seconds_ > kTrialSeconds) {
    is_active_ = has_found_flood_ = has_shed_ || uncredited_load_max_ > 2 * kAllowancePerSecondMin * load_seconds_;
    pause_end_ = now + kPauseDuration;
  }
  is_active_ = is_active_ && now - last_overload_time_ < kActiveDuration;
  interval_start_ = now;
  initial_backlog_age_ = backlog_age;
  kept_count_ = load_max_ = uncredited_load_max_ = 0;
  has_shed_ = false;
}

[[gnu::flatten]] size_t SummaryShedder::shed_summaries(std::span<FlowSummary> summaries, const rules::RuleSet& rules) {
  services_.resize(summaries.size());
  for (size_t index = 0; index < summaries.size(); ++index) {
    services_[index] = rules.find_service(summaries[index].key).service;
    if (services_[index] != nullptr) prefetch_load(summaries[index], *services_[index]);
  }
  size_t kept_count = 0;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const FlowSummary& summary = summaries[index];
    const rules::CompiledService* service = services_[index];
    if (service != nullptr && select_summary(summary, *service, PackedEntry::pack(summary.key).hash_key(hash_))) {
      summaries[kept_count++] = summary;
    }
  }
  return kept_count;
}

std::span<const FlowSummary> SummaryShedder::finish_batch(std::span<const FlowSummary> summaries) {
  has_shed_ = has_shed_ || shed_count_ > 0;
  counters_[Counter::kSummariesShed] += std::exchange(shed_count_, 0);
  shed_flows_.insert_flows(shed_flow_hashes_);
  shed_flow_hashes_.clear();
  restored_summaries_.clear();
  for (const FlowSummary& summary : summaries) {
    if (!is_inbound_udp(summary) || !summary.has_token) continue;
    if (!shed_flows_.contains(PackedEntry::pack(summary.key).hash_key(hash_))) continue;
    // Only one of the two packets has a token, so their payloads differ.
    restored_summaries_.push_back({.key = summary.key,
                                   .payload_hash = ~summary.payload_hash,
                                   .is_companion = summary.is_companion,
                                   .is_upgrade = summary.is_upgrade});
  }
  return restored_summaries_;
}

}  // namespace seawall::tracker
