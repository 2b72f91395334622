#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "attacks/service_key.h"
#include "attacks/traffic_sampler.h"
#include "node/traffic/continued_flows.h"
#include "node/traffic/traffic_slice.h"

namespace seawall::traffic {

/// Appends one worker's samples since its last call.
using SampleReader = std::function<void(std::vector<attacks::PacketSample>&)>;

/// Adds up one node's samples by server, in slices that are aligned to the wall clock.
class TrafficRecorder {
 public:
  static constexpr std::chrono::milliseconds kReadInterval{250};

  /// The samplers must outlive this object.
  TrafficRecorder(const HashKey& key, const std::vector<const attacks::TrafficSampler*>& samplers,
                  std::vector<SampleReader> other_readers = {});

  /// One thread calls it once per kReadInterval. `wall_time_ms` is `now` in milliseconds since 1970.
  void read_samples(std::shared_ptr<const rules::RuleSet> rules, Instant now, int64_t wall_time_ms);

  /// Returns the open slice and the complete ones, which the voters may lack, for the filter's next process. It is
  /// empty if they have no traffic. Call it on the thread of read_samples.
  Bytes save_recent_slices() const;
  /// Continues the result of save_recent_slices. Call it before read_samples. Throws an Error if `saved` is unusable.
  void restore_slices(ByteView saved);

  /// Returns the encoding of the oldest complete slice whose time is from `first_time` to `last_time`, or null. Any
  /// thread may call it.
  std::shared_ptr<const Bytes> find_slice(int64_t first_time, int64_t last_time) const;
  const ContinuedFlows& get_continued_flows() const { return continued_flows_; }

 private:
  struct Owner {
    SeriesKey series_key = kSiteKey;            ///< kSiteKey unless the service belongs to one named server.
    const rules::Customer* customer = nullptr;  ///< Null unless it has `former_flows`.
    uint64_t assignment_key = 0;
  };

  /// A rule set, and the owners of its recently sampled services.
  struct KeyCache {
    std::shared_ptr<const rules::RuleSet> rules;
    absl::flat_hash_map<attacks::ServiceKey, Owner> keys;
  };

  Owner find_owner(KeyCache& cache, const attacks::PacketSample& sample) const;
  void record_continued_flow(const Owner& owner, const attacks::PacketSample& sample);
  void publish_slices(int64_t open_time);

  KeyedHash hash_;
  ContinuedFlows continued_flows_;
  std::vector<SampleReader> readers_;
  std::vector<attacks::PacketSample> samples_;
  KeyCache cache_;                               ///< Of the last call.
  std::map<int64_t, TrafficSlice> open_slices_;  ///< By time.
  mutable std::mutex mutex_;                     ///< Guards the next member.
  std::map<int64_t, std::shared_ptr<const Bytes>> complete_slices_;
};

}  // namespace seawall::traffic
