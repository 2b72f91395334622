#include "replication/sessions/fair_growth.h"

#include "session/source.h"

namespace seawall::replication {
namespace {

constexpr int64_t kFreeShareDivisor = 1024;
/// Once the share is below one session, only services with fewer sessions than this grow.
constexpr uint8_t kServiceSessionCountMin = 4;
constexpr uint8_t kExtraSessionsPerSource = 8;

}  // namespace

FairGrowth::~FairGrowth() {
  if (is_active()) table_.set_count_observer(nullptr);
}

void FairGrowth::set_usages(const Usages& usages, const SessionLimits& limits) {
  usages_ = usages;
  bool has_episode = false;
  for (size_t index = 0; index < usages.size(); ++index) {
    std::optional<Episode>& episode = episodes_[index];
    if (limits.find_quota && usages[index].capacity != 0 && usages[index].is_90_percent_full()) {
      if (!episode) episode = Episode{table_.get_clock()};
      has_episode = true;
    } else if (episode) {
      episode.reset();
      if (index == kTableIndex) extra_counts_by_source_.clear();
    }
  }
  if (has_episode == is_active()) return;
  find_quota_ = has_episode ? limits.find_quota : nullptr;
  if (has_episode) find_services(limits);
  table_.set_count_observer(has_episode ? std::bind_front(&FairGrowth::handle_table_change, this) : CountObserver{});
}

void FairGrowth::set_entries(std::span<const SessionEntry> entries, const SessionLimits& limits) {
  entries_ = entries;
  if (!is_active()) return;
  if (limits.find_quota) find_quota_ = limits.find_quota;
  find_services(limits);
}

void FairGrowth::find_services(const SessionLimits& limits) {
  if (limits.prefetch_quotas) limits.prefetch_quotas(entries_);
  service_ids_.clear();
  for (const SessionEntry& entry : entries_) {
    const uint64_t service_id = service_ids_.emplace_back(find_quota_(entry.key).service_id);
    for (const std::optional<Episode>& episode : std::span(episodes_).subspan(get_first_index(entry.value.proof))) {
      if (episode) episode->growths.prefetch(service_id);
    }
    if (entry.value.proof == ProofLevel::kStrong) extra_counts_by_source_.prefetch(get_source(entry.key));
  }
}

std::optional<size_t> FairGrowth::admit_session(size_t entry_index,
                                                absl::FunctionRef<uint64_t(const ServiceQuota&)> count_sessions) {
  if (!is_active()) return std::nullopt;
  const SessionEntry& entry = entries_[entry_index];
  for (size_t index = get_first_index(entry.value.proof); index < episodes_.size(); ++index) {
    std::optional<Episode>& episode = episodes_[index];
    if (!episode) continue;
    const auto [live_change, stale_change] = episode->growths[service_ids_[entry_index]];
    const int64_t growth = live_change + (usages_[index].is_95_percent_full() ? 0 : stale_change);
    const auto free_count = static_cast<int64_t>(usages_[index].get_free_count());
    if (growth < 0 || std::max<int64_t>(growth, 1) * kFreeShareDivisor < free_count) continue;
    if (live_change < kServiceSessionCountMin && count_sessions(find_quota_(entry.key)) < kServiceSessionCountMin) {
      continue;
    }
    if (entry.value.proof != ProofLevel::kStrong || !try_admit_by_source(entry)) return index;
  }
  return std::nullopt;
}

bool FairGrowth::try_admit_by_source(const SessionEntry& entry) {
  if (usages_[kTableIndex].is_95_percent_full()) return false;
  uint8_t& extra_count = extra_counts_by_source_[get_source(entry.key)];
  if (extra_count == kExtraSessionsPerSource) return false;
  ++extra_count;
  return true;
}

void FairGrowth::handle_table_change(const SessionEntry& entry, int32_t change) {
  add_growth(entry, find_quota_(entry.key).service_id, change, change < 0);
  if (change > 0 || entry.value.proof != ProofLevel::kStrong) return;
  const auto position = extra_counts_by_source_.find(get_source(entry.key));
  if (position != extra_counts_by_source_.end() && --position->second == 0) extra_counts_by_source_.erase(position);
}

void FairGrowth::add_growth(const SessionEntry& entry, uint64_t service_id, int32_t change, bool is_removal) {
  for (size_t index = get_first_index(entry.value.proof); index < episodes_.size(); ++index) {
    std::optional<Episode>& episode = episodes_[index];
    if (!episode) continue;
    Growth& growth = episode->growths[service_id];
    (is_removal && episode->start_clock.is_expired(entry.value) ? growth.stale_change : growth.live_change) += change;
  }
}

}  // namespace seawall::replication
