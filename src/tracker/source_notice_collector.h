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
    notices_.push_back(notice);
    is_urgent_ = is_urgent_ || rules::has_tight_source_limit(service);
  }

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
};

}  // namespace seawall::tracker
