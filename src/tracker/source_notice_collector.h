#pragma once

#include <span>
#include <vector>

#include "rules/lookup/rule_set.h"
#include "rules/lookup/source_limits.h"
#include "session/source_notice.h"

namespace seawall::tracker {

/// Collects what one worker has seen of the flows that the limits per source count.
class SourceNoticeCollector {
 public:
  /// In a backlog, a service without a tight limit counts one flow of this many.
  static constexpr size_t kBacklogSamplePeriod = 8;

  /// Returns whether any service needs SourceEvent::kFlowClosed.
  static bool needs_closed_flows(const rules::RuleSet& rules) {
    return std::ranges::any_of(rules.get_spec().limits,
                               [](const auto& entry) { return rules::limits_source_connections(entry.second); });
  }

  void add_notice(const SourceNotice& notice, const rules::RuleSet& rules) {
    const auto* policy = rules.find_server(notice.key.server).policy;
    if (policy == nullptr) return;
    const rules::CompiledService& service = policy->find_service(notice.key.transport, notice.key.server_port);
    const bool counts_connections = rules::limits_source_connections(*service.limits);
    if (!service.is_open || (notice.event == SourceEvent::kFlowClosed && !counts_connections)) return;
    const bool is_tight = rules::has_tight_source_limit(service);
    if (has_backlog_ && !is_tight && ++sample_index_ % kBacklogSamplePeriod != 0) return;
    notices_.push_back(notice);
    is_urgent_ = is_urgent_ || is_tight;
  }

  /// Counting takes a twelfth of a tracker's time in a burst of joins, which its workers then need.
  void set_backlog(bool has_backlog) { has_backlog_ = has_backlog; }

  void clear() {
    notices_.clear();
    is_urgent_ = false;
  }
  std::span<const SourceNotice> get_notices() const { return notices_; }
  /// Returns whether the service of any notice has a tight limit.
  bool is_urgent() const { return is_urgent_; }

 private:
  std::vector<SourceNotice> notices_;
  bool is_urgent_ = false;
  bool has_backlog_ = false;
  size_t sample_index_ = 0;
};

}  // namespace seawall::tracker
