#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "attacks/traffic_sampler.h"

namespace seawall::attacks {

/// Remembers the rule sets that a node's reports have seen during the last TrafficSampler::kWindow. Any thread may
/// call it.
class RuleWindow {
 public:
  using SharedRules = std::shared_ptr<const rules::RuleSet>;

  /// Records that the node runs `rules` at `now`. Returns the oldest set that may have classified a sample of the
  /// window before `now`.
  SharedRules update_rules(SharedRules rules, Instant now) {
    const std::scoped_lock lock(mutex_);
    if (entries_.empty() || entries_.back().second != rules) entries_.emplace_back(now, std::move(rules));
    while (entries_.size() > 1 && entries_[1].first <= now - TrafficSampler::kWindow) entries_.pop_front();
    return entries_.front().second;
  }

 private:
  std::mutex mutex_;
  std::deque<std::pair<Instant, SharedRules>> entries_;  ///< Each with the time of its first report.
};

}  // namespace seawall::attacks
