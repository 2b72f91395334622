#pragma once

#include <memory>

#include "replication/model/rule_set.h"
#include "tests/simulation/scenario.h"
#include "tests/simulation/table_sample.h"

namespace seawall::simulation {

/// Stands for a rule set, whose content is opaque to replication.
struct RuleContent {
  /// Distinguishes the pushes of a run.
  uint64_t serial = 0;
  /// Zero if the set does not compile.
  uint64_t is_valid = 1;
  Timeouts timeouts{};

  /// The size varies with `serial`, so that some sets span several messages.
  [[nodiscard]] replication::SharedBytes encode() const {
    Bytes bytes;
    ByteWriter(bytes).write(*this);
    bytes.resize(bytes.size() + serial % 3 * 150);
    return std::make_shared<const Bytes>(std::move(bytes));
  }

  static RuleContent decode(const replication::RuleSet& rule_set) {
    return ByteReader(*rule_set.content).read<RuleContent>();
  }

  /// Returns null if the set does not compile.
  [[nodiscard]] std::shared_ptr<const replication::SessionLimits> compile(const Scenario& scenario) const {
    if (is_valid == 0) return nullptr;
    auto limits = std::make_shared<replication::SessionLimits>();
    for (size_t index = 0; index < timeouts.size(); ++index) {
      limits->timeouts.at(index) = std::chrono::duration_cast<std::chrono::milliseconds>(timeouts.at(index));
    }
    if (scenario.submits_stale_classes) limits->raise_timeout_class = restore_timeout_class;
    if (scenario.has_pressure) {
      limits->weak_count_max = 8;
      limits->find_quota = [](const SessionKey& key) {
        return replication::ServiceQuota{.service_id = key.server.low, .session_count_max = 8};
      };
    }
    return limits;
  }
};

}  // namespace seawall::simulation
