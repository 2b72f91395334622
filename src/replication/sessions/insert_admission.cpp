#include "replication/sessions/insert_admission.h"

#include <algorithm>

#include "base/prefetch.h"
#include "replication/sessions/session_stamp.h"

namespace seawall::replication {
namespace {

/// Sessions that a blind attacker can forge never take the rest of the table, whatever the rule set says.
constexpr uint64_t kUnprovenPercentMax = 95;
constexpr double kWeakBurstSeconds = 0.25;
constexpr size_t kReservedServiceCapacity = 2048;

SessionCounts add_counts(const SessionCounts& left, const SessionCounts& right) {
  return {left.total + right.total, left.weak + right.weak, left.mature + right.mature};
}

uint64_t take_percent(uint64_t value, uint64_t percent) { return value / 100 * percent + value % 100 * percent / 100; }

/// Returns the part of the weak limit `limit` that is not reserved for ProofLevel::kMature.
uint64_t subtract_reserve(uint64_t limit, const SessionLimits& limits) {
  return limit - take_percent(limit, std::min(limits.mature_reserve_percent, 100U));
}

SessionCounts make_counts(ProofLevel proof, int64_t count) {
  const auto amount = static_cast<uint64_t>(count);
  return {amount, proof == ProofLevel::kWeak ? amount : 0, proof == ProofLevel::kMature ? amount : 0};
}

/// Returns how many more sessions with `proof` fit into `quota` beside `counts`.
uint64_t compute_headroom(const SessionCounts& counts, ProofLevel proof, const ServiceQuota& quota,
                          const SessionLimits& limits) {
  const FairGrowth::Usages usages{{{counts.weak, subtract_reserve(quota.weak_count_max, limits)},
                                   {counts.weak + counts.mature, quota.weak_count_max},
                                   {counts.total, quota.session_count_max}}};
  return std::ranges::min(std::span(usages).subspan(FairGrowth::get_first_index(proof)), {},
                          &CapacityUsage::get_free_count)
      .get_free_count();
}

bool needs_quota(const SessionEntry& entry, const SessionLimits& limits) {
  return limits.find_quota && (limits.has_session_quotas || entry.value.proof != ProofLevel::kStrong);
}

}  // namespace

InsertAdmission::InsertAdmission(Core& core)
    : table_(core.table),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      reservation_numbers_(core.options.chunk_bytes / 2),
      headrooms_(core.table.get_key_hash(), core.options.chunk_bytes / 2),
      fair_growth_(core.table) {}

void InsertAdmission::look_up(std::span<const SessionEntry> submitted) {
  keys_.resize(submitted.size());
  stored_.resize(submitted.size());
  std::ranges::transform(submitted, keys_.begin(), &SessionEntry::key);
  table_.find_batch(keys_, stored_);
}

void InsertAdmission::admit_inserts(std::span<const SessionEntry> submitted, SubmitKind kind,
                                    const SessionLimits& limits, uint64_t batch_index,
                                    std::vector<SessionEntry>& accepted) {
  // Until the active set has loaded, `limits` are those of the previous one.
  const uint64_t limits_id = store_.get_state().active_rules.version << 48 ^ reinterpret_cast<uintptr_t>(&limits);
  headrooms_.set_limits_id(limits_id);
  headroom_positions_.resize(submitted.size());
  std::ranges::transform(submitted, headroom_positions_.begin(), [&](const SessionEntry& entry) {
    return needs_quota(entry, limits) ? headrooms_.locate_headroom(entry) : HeadroomPosition{};
  });
  // Loops of their own, because other instructions between prefetches keep their page walks from overlapping.
  for (const HeadroomPosition& position : headroom_positions_) {
    if (position.set != nullptr) prefetch_memory(position.set);
  }
  for (const SessionEntry& entry : submitted) prefetch_memory(&select_by_key(reservation_numbers_, entry.key));
  release_committed();
  look_up(submitted);
  site_counts_ = table_.get_counts();
  set_capacities(limits);
  if (compute_usages()[FairGrowth::kTableIndex].is_90_percent_full()) pressure_time_ = clock_.get_now();
  fair_growth_.set_entries(submitted, limits);
  const auto weak_rate = static_cast<double>(std::min<uint64_t>(limits.weak_inserts_per_second, 1'000'000'000));
  weak_burst_ = weak_rate == 0 ? 0 : std::max(2.0, weak_rate * kWeakBurstSeconds);
  weak_rate_.refill(clock_.get_now(), weak_rate, weak_burst_);
  const size_t previous_count = accepted.size();
  for (size_t index = 0; index < submitted.size(); ++index) {
    const SessionValue& stored = stored_[index].entry.value;
    if (stored_[index].is_live && (kind == SubmitKind::kAdopted || submitted[index].value.proof > stored.proof)) {
      update_adopted(store_.get_state(), limits.apply_timeout_class(submitted[index]), stored, accepted);
    } else if (stored_[index].is_live) {
      extend_existing(store_.get_state(), submitted[index], stored, accepted);
    } else {
      admit_new(submitted[index], index, kind, limits, batch_index, accepted);
    }
  }
  counters_.inserts_sequenced += accepted.size() - previous_count;
}

void InsertAdmission::admit_new(const SessionEntry& submitted, size_t entry_index, SubmitKind kind,
                                const SessionLimits& limits, uint64_t batch_index,
                                std::vector<SessionEntry>& accepted) {
  const SessionKey& key = submitted.key;
  uint32_t& number = select_by_key(reservation_numbers_, key);
  if (const uint32_t offset = number - first_reservation_number_;
      offset < reservations_.size() && reservations_[offset].entry.key == key) {
    return update_existing(store_.get_state(), submitted, reservations_[offset].entry.value, accepted);
  }
  if (uint64_t* refusal_counter = find_refusal(submitted, entry_index, kind, limits)) {
    ++*refusal_counter;
    refusal_time_ = clock_.get_now();
    return;
  }
  if (kind == SubmitKind::kConfirmed && submitted.value.proof != ProofLevel::kStrong) weak_rate_.take(1);
  // The submitter may have confirmed the flow under an earlier rule set.
  SessionEntry& entry = accepted.emplace_back(limits.apply_timeout_class(submitted));
  entry.value.active_until = compute_active_until(store_.get_state(), key, entry.value.timeout_class);
  number = first_reservation_number_ + static_cast<uint32_t>(reservations_.size());
  if (reservations_.full()) reservations_.set_capacity(2 * reservations_.capacity() + 1);
  reservations_.push_back({batch_index, entry});
  count_for_site(submitted, 1);
  fair_growth_.count_session(entry_index);
  if (const HeadroomPosition headroom = headroom_positions_[entry_index]; headroom.set != nullptr)
    headroom.count_insert();
}

void InsertAdmission::set_capacities(const SessionLimits& limits) {
  const uint64_t max_sessions = std::min(limits.max_sessions, store_.get_state().max_sessions);
  unproven_count_max_ = take_percent(max_sessions, kUnprovenPercentMax);
  const uint64_t weak_count_max = std::min(limits.weak_count_max, unproven_count_max_);
  capacities_ = {subtract_reserve(weak_count_max, limits), weak_count_max, max_sessions};
}

FairGrowth::Usages InsertAdmission::compute_usages() const {
  const SessionCounts site = add_counts(site_counts_, reserved_counts_);
  return {{{site.weak, capacities_[0]}, {site.weak + site.mature, capacities_[1]}, {site.total, capacities_[2]}}};
}

uint64_t* InsertAdmission::find_refusal(const SessionEntry& entry, size_t entry_index, SubmitKind kind,
                                        const SessionLimits& limits) {
  const ProofLevel proof = entry.value.proof;
  const FairGrowth::Usages usages = compute_usages();
  const auto& [unreserved_weak_quota, weak_quota, table] = usages;
  fair_growth_.set_usages(usages, limits);
  if (table.get_free_count() == 0) return &counters_.refused_table_full;
  if (proof != ProofLevel::kStrong && weak_quota.used_count >= unproven_count_max_) return &counters_.refused_weak_cap;
  if (kind == SubmitKind::kAdopted) return nullptr;

  const HeadroomPosition headroom = headroom_positions_[entry_index];
  if (needs_quota(entry, limits) && !headroom.has_headroom()) {
    if (uint64_t* counter = find_quota_refusal(entry, headroom, limits)) return counter;
  }
  if (proof != ProofLevel::kStrong) {
    const bool is_mature = proof == ProofLevel::kMature;
    if (weak_quota.get_free_count() == 0 || (!is_mature && unreserved_weak_quota.get_free_count() == 0)) {
      return &counters_.refused_weak_cap;
    }
    const double reserved_tokens = is_mature ? 0 : weak_burst_ * std::min(limits.mature_reserve_percent, 100U) / 100;
    if (weak_rate_.get_level() < reserved_tokens + 1) return &counters_.refused_weak_rate;
  }
  const std::optional<size_t> refusing_index = fair_growth_.admit_session(entry_index, [&](const ServiceQuota& quota) {
    return count_service_sessions(entry.key, quota, limits).total + count_service_reservations(quota, limits).total;
  });
  if (!refusing_index) return nullptr;
  return refusing_index == FairGrowth::kTableIndex ? &counters_.refused_table_full : &counters_.refused_weak_cap;
}

uint64_t* InsertAdmission::find_quota_refusal(const SessionEntry& entry, HeadroomPosition headroom,
                                              const SessionLimits& limits) {
  const ServiceQuota quota = limits.find_quota(entry.key);
  SessionCounts counts = count_service_sessions(entry.key, quota, limits);
  // At worst, all reservations are for this service.
  uint64_t free_count = compute_headroom(add_counts(counts, reserved_counts_), entry.value.proof, quota, limits);
  if (free_count == 0) {
    counts = add_counts(counts, count_service_reservations(quota, limits));
    free_count = compute_headroom(counts, entry.value.proof, quota, limits);
  }
  if (free_count == 0) {
    return counts.total >= quota.session_count_max ? &counters_.refused_server_quota : &counters_.refused_weak_quota;
  }
  headroom.record_headroom(free_count);
  return nullptr;
}

SessionCounts InsertAdmission::count_service_sessions(SessionKey key, const ServiceQuota& quota,
                                                      const SessionLimits& limits) const {
  SessionCounts counts;
  const std::span<const PortCounts> ports = table_.get_server_counts(key.server);
  const uint32_t first_key = PortCounts::make_port_key(key.transport, quota.first_port);
  const uint32_t last_key = PortCounts::make_port_key(key.transport, quota.last_port);
  ServiceQuota owner = quota;  // Of the ports from its first_contiguous_port to key.server_port.
  for (auto end = std::ranges::upper_bound(ports, last_key, {}, &PortCounts::port_key);
       end != ports.begin() && end[-1].port_key >= first_key; --end) {
    const auto [port_key, total, weak, mature] = end[-1];
    if (const auto port = static_cast<uint16_t>(port_key);
        port < owner.first_contiguous_port || port > key.server_port) {
      key.server_port = port;
      owner = limits.find_quota(key);
    }
    if (owner.service_id == quota.service_id) counts = add_counts(counts, {total, weak, mature});
  }
  return counts;
}

SessionCounts InsertAdmission::count_service_reservations(const ServiceQuota& quota, const SessionLimits& limits) {
  for (; assigned_count_ < reservations_.size(); ++assigned_count_) {
    Reservation& reservation = reservations_[assigned_count_];
    reservation.service_id = limits.find_quota(reservation.entry.key).service_id;
    count_for_service(reservation, 1);
  }
  const auto position = reserved_service_counts_.find(quota.service_id);
  return position == reserved_service_counts_.end() ? SessionCounts{} : position->second;
}

inline void InsertAdmission::count_for_site(const SessionEntry& entry, int32_t change) {
  reserved_counts_ = add_counts(reserved_counts_, make_counts(entry.value.proof, change));
}

void InsertAdmission::count_for_service(const Reservation& reservation, int32_t change) {
  const auto position = reserved_service_counts_.try_emplace(reservation.service_id).first;
  position->second = add_counts(position->second, make_counts(reservation.entry.value.proof, change));
  if (position->second.total == 0) reserved_service_counts_.erase(position);
}

void InsertAdmission::release_committed() {
  const uint64_t applied_index = store_.get_applied().index;
  for (; !reservations_.empty() && reservations_.front().batch_index <= applied_index; ++first_reservation_number_) {
    count_for_site(reservations_.front().entry, -1);
    if (assigned_count_ > 0) {
      --assigned_count_;
      count_for_service(reservations_.front(), -1);
    }
    reservations_.pop_front();
  }
  // A map that keeps the capacity of an earlier burst misses the cache on every access.
  if (reserved_service_counts_.capacity() > std::max(kReservedServiceCapacity, 16 * reserved_service_counts_.size())) {
    reserved_service_counts_.rehash(0);
  }
}

}  // namespace seawall::replication
