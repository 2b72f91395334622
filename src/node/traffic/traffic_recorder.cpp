#include "node/traffic/traffic_recorder.h"

#include "rules/model/flow_filter.h"

namespace seawall::traffic {
namespace {

int64_t get_slice_time(int64_t wall_time_ms) {
  return wall_time_ms / (1000 * TrafficSlice::kSeconds) * TrafficSlice::kSeconds;
}

void count_sample(const attacks::PacketSample& sample, TrafficRow& row) {
  const uint64_t byte_count = uint64_t{sample.packet_count} * sample.ip_length;
  if (filter::Verdict{sample.reason, sample.is_observed}.is_forwarded()) {
    row.volume += {.forwarded_packets = sample.packet_count, .forwarded_bytes = byte_count};
  } else {
    row.volume += {.dropped_packets = sample.packet_count, .dropped_bytes = byte_count};
    row.add_drops(get_reason_code(sample.reason), sample.packet_count);
  }
}

}  // namespace

TrafficRecorder::TrafficRecorder(const HashKey& key, const std::vector<const attacks::TrafficSampler*>& samplers,
                                 std::vector<SampleReader> other_readers)
    : hash_(key), readers_(std::move(other_readers)) {
  for (const attacks::TrafficSampler* sampler : samplers) {
    readers_.emplace_back([sampler, cursor = attacks::TrafficSampler::Cursor()](auto& samples) mutable {
      sampler->read_samples(cursor, samples);
    });
  }
}

TrafficRecorder::Owner TrafficRecorder::find_owner(KeyCache& cache, const attacks::PacketSample& sample) const {
  constexpr size_t kKeyCountMax = 200'000;  // A flood can have any number of destinations.
  if (cache.rules == nullptr) return {};
  if (cache.keys.size() == kKeyCountMax) cache.keys.clear();
  const auto [entry, is_new] = cache.keys.try_emplace(attacks::find_service_key(*cache.rules, sample));
  if (is_new) {
    const attacks::ServerOwner owner = find_server_owner(cache.rules->get_spec(), entry->first);
    if (owner.server_name.empty()) return {};
    const rules::Customer* customer = rules::find_customer(cache.rules->get_spec(), owner.server_name);
    entry->second = {make_series_key(hash_, owner.tenant, owner.server_name)};
    if (customer != nullptr && (!customer->former_flows.empty() || !customer->later_assignments.empty()))
      entry->second = {entry->second.series_key, customer, make_assignment_key(*customer)};
  }
  return entry->second;
}

void TrafficRecorder::record_continued_flow(const Owner& owner, const attacks::PacketSample& sample) {
  if (owner.customer == nullptr || !sample.has_ports() ||
      !filter::Verdict{sample.reason, sample.is_observed}.is_forwarded()) {
    return;
  }
  const SessionKey key{sample.source, sample.destination, sample.source_port, sample.destination_port,
                       Transport{sample.protocol}};
  if (rules::is_former_flow(*owner.customer, key))
    continued_flows_.add_flow(owner.assignment_key, rules::hash_flow(key));
}

void TrafficRecorder::read_samples(std::shared_ptr<const rules::RuleSet> rules, Instant now, int64_t wall_time_ms) {
  KeyCache previous_cache;
  if (rules != cache_.rules) previous_cache = std::exchange(cache_, {std::move(rules)});
  const int64_t open_time = get_slice_time(wall_time_ms);
  open_slices_[open_time];
  for (const SampleReader& read_new_samples : readers_) {
    samples_.clear();
    read_new_samples(samples_);
    for (const attacks::PacketSample& sample : samples_) {
      const int64_t age_ms = std::chrono::ceil<std::chrono::milliseconds>(now - sample.time).count();
      // A sample of a slice that is already complete counts for the oldest open one.
      auto slice = open_slices_.lower_bound(std::min(get_slice_time(wall_time_ms - age_ms), open_time));
      auto& rows = slice->second.rows;
      count_sample(sample, rows[kSiteKey]);
      // Either rule set may have classified the packet, so it counts for a server only if both agree on the owner.
      const Owner owner = find_owner(cache_, sample);
      if (owner.series_key == kSiteKey ||
          (previous_cache.rules && find_owner(previous_cache, sample).series_key != owner.series_key)) {
        continue;
      }
      count_sample(sample, rows[owner.series_key]);
      record_continued_flow(owner, sample);
    }
  }
  publish_slices(open_time);
}

void TrafficRecorder::publish_slices(int64_t open_time) {
  if (open_slices_.size() == 1) return;
  auto open_slice = open_slices_.extract(open_time);
  for (auto& [time, slice] : std::exchange(open_slices_, {})) {
    slice.time = time;
    auto encoded = std::make_shared<const Bytes>(encode_slice(slice));
    const std::scoped_lock lock(mutex_);
    complete_slices_.try_emplace(time, std::move(encoded));
    std::erase_if(complete_slices_, [open_time](const auto& complete) {
      return std::abs(open_time - complete.first) > TrafficSlice::kBacklogSeconds;
    });
  }
  open_slices_.insert(std::move(open_slice));
}

Bytes TrafficRecorder::save_recent_slices() const {
  Bytes saved;
  for (const auto& [time, encoded] : complete_slices_) {  // Only this thread changes them.
    if (!decode_slice(*encoded).rows.empty()) ByteWriter(saved).write_bytes(*encoded);
  }
  for (auto [time, slice] : open_slices_) {
    slice.time = time;
    if (!slice.rows.empty()) ByteWriter(saved).write_bytes(encode_slice(slice));
  }
  return saved;
}

void TrafficRecorder::restore_slices(ByteView saved) {
  for (ByteReader reader(saved); reader.get_remaining_size() > 0;) {
    const TrafficSlice slice = decode_slice(reader.read_bytes());
    open_slices_[slice.time].add_rows(slice);
  }
}

std::shared_ptr<const Bytes> TrafficRecorder::find_slice(int64_t first_time, int64_t last_time) const {
  const std::scoped_lock lock(mutex_);
  const auto slice = complete_slices_.lower_bound(first_time);
  return slice == complete_slices_.end() || slice->first > last_time ? nullptr : slice->second;
}

}  // namespace seawall::traffic
