#include "tests/simulation/rule_checker.h"

#include <algorithm>

namespace seawall::simulation {
namespace {

using replication::Health;
using replication::RequestOutcome;

/// A filter has fetched, compiled and activated a set within this time, or has withdrawn.
constexpr Duration kActivationDelayMax = 1s;
/// A starting filter has heard every reachable node within this time.
constexpr Duration kDiscoveryDelayMax = 250ms;

}  // namespace

RuleChecker::RuleChecker(World& world, const FilterUsage& usage) : world_(world), usage_(usage) {
  world.add_observer(*this);
  record_push(1, {.timeouts = world.scenario.timeouts});
}

void RuleChecker::record_push(uint64_t version, const RuleContent& content) {
  versions_.try_emplace(version);
  pushed_timeouts_.emplace_back(version, content.timeouts);
  timeout_max_ = std::max(timeout_max_, std::ranges::max(content.timeouts));
}

void RuleChecker::record_result(uint64_t version, const RuleContent& content, RequestOutcome outcome) {
  const VersionRecord& record = versions_[version];
  if (outcome == RequestOutcome::kRefused) {
    refused_serials_.insert(content.serial);
    if (record.serial == content.serial) {
      world_.report_finding(Finding::kRuleResult, "push {} ran as version {} but was refused", content.serial, version);
    }
  }
  if (outcome != RequestOutcome::kSucceeded) return;
  if (content.is_valid == 0) world_.report_finding(Finding::kRuleResult, "invalid push {} succeeded", content.serial);
  for (const Node& node : world_.nodes) {
    if (!node.is_filter() || node.get_health() != Health::kReady || node.get_running_rule_version() >= version)
      continue;
    world_.report_finding(classify_older_version(node, version, Finding::kRuleResult),
                          "the push of version {} succeeded while ready filter {} runs {}", version, node.get_id(),
                          node.get_running_rule_version());
  }
}

Duration RuleChecker::get_timeout_min(size_t timeout_class) const {
  if (!world_.scenario.changes_timeouts) return world_.scenario.timeouts.at(timeout_class);
  uint64_t version_min = UINT64_MAX;
  for (const Node& node : world_.nodes) {
    if (node.is_voter()) version_min = std::min(version_min, node.get_running_rule_version());
  }
  Duration timeout = kForever;
  for (const auto& [version, timeouts] : pushed_timeouts_) {
    if (version >= version_min) timeout = std::min(timeout, timeouts.at(timeout_class));
  }
  return timeout;
}

void RuleChecker::on_rules_running(const Node& node, const replication::RuleSet& rule_set) {
  const uint64_t version = rule_set.id.version;
  const RuleContent content = RuleContent::decode(rule_set);
  if (content.is_valid == 0 || refused_serials_.contains(content.serial)) {
    world_.report_finding(Finding::kRuleResult, "node {} runs push {}, which was invalid or refused", node.get_id(),
                          content.serial);
  }
  if (content.serial < world_.scenario.get_first_serial()) {
    world_.report_finding(Finding::kForeignRules, "node {} runs push {} from before the restore", node.get_id(),
                          content.serial);
  }
  VersionRecord& record = versions_[version];
  if (record.serial.value_or(content.serial) != content.serial) {
    world_.report_finding(find_known_limit(version).value_or(Finding::kRuleConflict),
                          "node {} runs a second content of version {}", node.get_id(), version);
  }
  if (!record.serial) record_push(version, content);  // A primary may have renumbered it.
  record.serial = content.serial;
  if (!node.is_filter()) record.activation_time = std::min(record.activation_time, world_.get_time());
  if (node.is_filter()) check_rollback(node);
}

void RuleChecker::on_rules_acknowledged(const Node& node, uint64_t version) {
  uint64_t& acknowledged = acknowledged_versions_.at(node.get_id());
  acknowledged = std::max(acknowledged, version);
  running_times_.at(node.get_id()).emplace(version, world_.get_time());
}

void RuleChecker::on_process_stopped(const Node& node) {
  running_times_.at(node.get_id()).clear();
  starts_without_holder_.at(node.get_id()).reset();
  empty_disks_[node.get_id()] = node.disk.read_rule_version() == 0;
  update_lost_versions();
}

void RuleChecker::on_disk_lost(const Node& node, uint64_t previous_rule_version) {
  empty_disks_[node.get_id()] = node.disk.read_rule_version() == 0;
  erased_version_max_ = std::max(erased_version_max_, previous_rule_version);
  update_lost_versions();
}

uint64_t RuleChecker::find_highest_held_version(NodeMask nodes) const {
  uint64_t version = 0;
  for_each_index(nodes, [&](size_t id) {
    const Node& node = world_.nodes[id];
    version = std::max({version, node.disk.read_rule_version(), node.get_running_rule_version()});
  });
  return version;
}

void RuleChecker::update_lost_versions() {
  if (erased_version_max_ == 0) return;
  const uint64_t highest_version = find_highest_held_version(world_.configured_nodes);
  for (auto& [version, record] : versions_) {
    if (version <= highest_version || version > erased_version_max_) continue;
    record.limit = Finding::kLimitStateLost;
    has_lost_version_ = true;
  }
}

void RuleChecker::on_event(const Node& node, const replication::Event& event) {
  const std::optional<NodeMask> reachable = world_.find_nodes_of_forced_recovery(node, event);
  if (!reachable) return;
  const uint64_t highest_version = find_highest_held_version(*reachable);
  for (auto& [version, record] : versions_) {
    if (version <= highest_version || !record.serial) continue;
    record.limit = record.limit.value_or(Finding::kExceptionForcedRecovery);
    has_lost_version_ = true;
  }
}

std::optional<Finding> RuleChecker::find_known_limit(uint64_t version) const {
  // A scenario that bounds the age of lost sessions has a surviving holder, so it may lose no rule set.
  return world_.scenario.lost_session_age_max == kForever ? versions_.at(version).limit : std::nullopt;
}

const Node* RuleChecker::find_newer_node(const Node& filter) const {
  return usage_.find_reachable_holder(filter, kActivationDelayMax, [&](const Node& node) {
    const auto& times = running_times_.at(node.get_id());
    Duration time = kForever;
    for (auto newer = times.upper_bound(filter.get_running_rule_version()); newer != times.end(); ++newer) {
      time = std::min(time, std::max(newer->second, versions_.at(newer->first).activation_time));
    }
    return time;
  });
}

Finding RuleChecker::classify_older_version(const Node& filter, uint64_t version, Finding violation) const {
  return find_known_limit(version).value_or(usage_.classify_clock_stop(filter).value_or(violation));
}

/// A filter must rejoin from one surviving tracker, and after a power loss from all voters. Neither it nor they can
/// tell whether its disk is old. With an empty disk it also needs another filter. In any other case it has to wait.
bool RuleChecker::must_start_without_holder(const Node& filter) const {
  const auto is_surviving_tracker = [](const Node& node) { return !node.is_filter() && node.was_current(); };
  const uint64_t acknowledged = acknowledged_versions_.at(filter.get_id());
  // A filter that already ran the acknowledged version cannot have been the witness of an older one.
  const auto is_other_running_filter = [&](const Node& node) {
    const auto& times = running_times_.at(node.get_id());
    const auto newer = times.lower_bound(acknowledged);
    return &node != &filter && node.is_filter() && node.get_running_rule_version() != 0 &&
           (newer == times.end() || newer->second > filter.get_start_time() - kActivationDelayMax);
  };
  if (empty_disks_[filter.get_id()] && std::ranges::none_of(world_.nodes, is_other_running_filter)) return false;
  const auto get_holding_time = [&](const Node& node) {
    return find_highest_held_version(make_mask(node.get_id())) >= acknowledged ? 0ms : kForever;
  };
  return std::ranges::any_of(world_.nodes, is_surviving_tracker) && filter.disk.read_rule_version() < acknowledged &&
         usage_.find_reachable_holder(filter, kDiscoveryDelayMax, get_holding_time) == nullptr;
}

void RuleChecker::check_rollback(const Node& filter) {
  const uint64_t acknowledged = acknowledged_versions_.at(filter.get_id());
  if (filter.get_running_rule_version() >= acknowledged) return;
  std::optional<bool>& had_to_start = starts_without_holder_.at(filter.get_id());
  if (!had_to_start) had_to_start = must_start_without_holder(filter);
  const bool is_isolated = *had_to_start && filter.get_health() != Health::kReady &&
                           (!usage_.takes_traffic(filter) || find_newer_node(filter) == nullptr);
  world_.report_finding(
      classify_older_version(filter, acknowledged, is_isolated ? Finding::kLimitOlderRules : Finding::kRuleRollback),
      "filter {} runs version {} after acknowledging {}", filter.get_id(), filter.get_running_rule_version(),
      acknowledged);
}

void RuleChecker::check_filter(const Node& filter) {
  const uint64_t version = filter.get_running_rule_version();
  if (version == 0) return world_.report_finding(Finding::kNoRules, "filter {} has no rule set", filter.get_id());
  check_rollback(filter);
  if (const Node* newer = find_newer_node(filter)) {
    world_.report_finding(classify_older_version(filter, newer->get_running_rule_version(), Finding::kStaleRules),
                          "filter {} runs version {} while node {} runs {}", filter.get_id(), version, newer->get_id(),
                          newer->get_running_rule_version());
  }
}

void RuleChecker::on_step() {
  if (world_.get_time() % 16ms != 0ms) return;
  const NodeMask ready = world_.select_nodes([](const Node& node) { return node.get_health() == Health::kReady; });
  const NodeMask filters = world_.select_nodes(&Node::is_filter);
  for (const Node& node : world_.nodes) {
    // A role without a ready node holds expiry, until the primary gives up on an active set whose disks are all lost.
    if (has_lost_version() && node.is_alive() && node.get_running_rule_version() == 0 &&
        (ready & (node.is_filter() ? filters : ~filters)).none()) {
      world_.fault_history.record_detection(world_.get_time());
    }
    if (usage_.takes_traffic(node)) check_filter(node);
  }
}

}  // namespace seawall::simulation
