#include "lab/checker/checker.h"

#include <fmt/core.h>

#include "lab/checker/history.h"

namespace seawall::lab {

Checker::Checker(const ClusterConfig& cluster, const rules::SiteLimits& site_limits, std::function<Instant()> read_time)
    : session_count_max_(cluster.max_sessions),
      site_limits_(site_limits),
      read_time_(std::move(read_time)),
      history_(std::make_shared<History>(cluster, read_time_())) {}

void Checker::update_history(const std::function<void(History&)>& update) {
  const std::scoped_lock lock(mutex_);
  auto copy = std::make_shared<History>(*history_);
  update(*copy);
  history_ = std::move(copy);
  current_history_ = history_.get();
}

void Checker::refresh_snapshot(std::shared_ptr<const History>& snapshot) const {
  // The snapshot keeps its address in use, so an equal address means an unchanged history.
  if (snapshot && snapshot.get() == current_history_) return;
  const std::scoped_lock lock(mutex_);
  snapshot = history_;
}

FaultId Checker::begin_fault(Fault fault) {
  const std::scoped_lock lock(mutex_);
  update_history([&](History& history) { history.faults.push_back({std::move(fault), {read_time_()}}); });
  return history_->faults.size() - 1;
}

void Checker::confirm_fault(FaultId fault) {
  update_history([&](History& history) {
    History::FaultRecord& record = history.faults.at(fault);
    record.injection_time = read_time_() - record.interval.begin;
  });
}

void Checker::end_fault(FaultId fault) {
  update_history([&](History& history) { history.faults.at(fault).interval.end = read_time_(); });
}

PushId Checker::begin_rule_push(uint64_t version, uint16_t marker) {
  const std::scoped_lock lock(mutex_);
  update_history([&](History& history) { history.pushes.push_back({version, marker, {read_time_()}}); });
  return history_->pushes.size() - 1;
}

void Checker::renumber_rule_push(PushId push, uint64_t version) {
  const std::scoped_lock lock(mutex_);
  Instant previous_push_time = history_->pushes.front().interval.begin;
  for (const History::PushRecord& other : history_->pushes) {
    if (other.outcome == PushOutcome::kAccepted && other.interval.end < history_->pushes.at(push).interval.begin) {
      previous_push_time = other.interval.begin;
    }
  }
  const Interval interval{previous_push_time, read_time_()};
  if (!history_->may_lack_quorum(interval)) {
    findings_.add_timing_violation(Promise::kP3, history_->is_near_stall(interval), [&] {
      return fmt::format("{}: the set with version {} ran as version {} without a failover",
                         history_->describe(interval.end), history_->pushes[push].version, version);
    });
  }
  update_history([&](History& history) { history.pushes.at(push).version = version; });
}

void Checker::end_rule_push(PushId push, PushOutcome outcome) {
  const std::scoped_lock lock(mutex_);
  update_history([&](History& history) {
    history.pushes.at(push).interval.end = read_time_();
    history.pushes.at(push).outcome = outcome;
  });
  if (outcome != PushOutcome::kAccepted) return;
  const History::PushRecord& accepted = history_->pushes[push];
  for (const History::PushRecord& other : history_->pushes) {
    const bool is_conflict = other.version == accepted.version && other.marker != accepted.marker;
    const bool is_stale = other.version > accepted.version && other.interval.end < accepted.interval.begin;
    if (other.outcome != PushOutcome::kAccepted || !(is_conflict || is_stale)) continue;
    findings_.add_violation(Promise::kP3, [&] {
      return fmt::format("{}: rule version {} was accepted after version {} with other content",
                         history_->describe(accepted.interval.end), accepted.version, other.version);
    });
  }
}

void Checker::record_status(const StatusSample& sample) {
  const std::scoped_lock lock(mutex_);
  const Instant now = read_time_();
  record_pressure(sample, now);
  record_increase(sample.node, {now, sample.socket_drop_count}, socket_drop_counts_[sample.node],
                  &History::NodeRecord::overflows);
  record_increase(sample.node, {now, sample.shed_count}, shed_counts_[sample.node], &History::NodeRecord::shedding);
  record_increase(sample.node, {now, sample.refusal_count}, refusal_counts_[sample.node],
                  &History::NodeRecord::refusals);
  const std::string context = history_->describe(now, sample.node);
  check_table_version(sample, context);
  check_rule_version(sample, context);
  check_session_counts(sample, context);
}

void Checker::record_pressure(const StatusSample& sample, Instant now) {
  // A status misses the inserts that are not yet committed, and a table that fills and expires between two polls.
  constexpr double kNearLimitFraction = 0.9;
  // A flow reaches the primary a round trip or a retry after it began, so the rate there is less even.
  constexpr double kNearRateFraction = 0.5;
  const auto is_near = [](uint64_t count, uint64_t limit, double fraction) {
    return static_cast<double>(count) >= fraction * static_cast<double>(limit);
  };
  const TimedCount current{now, weak_session_bound_};
  const TimedCount previous = std::exchange(weak_flow_counts_[sample.node], current);
  const double seconds = std::chrono::duration<double>(now - previous.time).count();
  const bool is_table_limited = is_near(sample.session_count, session_count_max_, kNearLimitFraction);
  const bool is_weak_limited =
      is_near(sample.weak_session_count, site_limits_.get_weak_session_cap(session_count_max_),
              kNearLimitFraction * (100 - site_limits_.weak_reserved_percent) / 100) ||
      is_near(current.count - previous.count, site_limits_.weak_sessions_per_second, kNearRateFraction * seconds);
  for (const auto& change : {std::pair{&History::NodeRecord::pressure, sample.is_under_pressure},
                             {&History::NodeRecord::table_limit, is_table_limited},
                             {&History::NodeRecord::weak_limit, is_weak_limited},
                             {&History::NodeRecord::loading, sample.is_loading}}) {
    if ((history_->nodes.at(sample.node).*change.first).is_open() == change.second) continue;
    update_history([&](History& history) { (history.nodes[sample.node].*change.first).set(change.second, now); });
  }
}

void Checker::record_increase(NodeId node, const TimedCount& count, TimedCount& last_count,
                              IntervalSet History::NodeRecord::* periods) {
  // A node collects its counters only periodically.
  constexpr Duration kReportingDelay = std::chrono::seconds(1);
  const TimedCount previous = std::exchange(last_count, count);
  const bool has_increased = count.count > previous.count;
  if ((history_->nodes[node].*periods).is_open() == has_increased) return;
  update_history([&](History& history) {
    (history.nodes[node].*periods).set(has_increased, has_increased ? previous.time - kReportingDelay : count.time);
  });
}

void Checker::check_table_version(const StatusSample& sample, const std::string& context) {
  if (sample.table_version.empty()) {
    if (!sample.is_ready) return;
    findings_.add_violation(Promise::kP2, [&] { return context + ": is ready but names no table version"; });
    return;
  }
  const std::string& digest = digests_by_version_.try_emplace(sample.table_version, sample.table_digest).first->second;
  if (digest == sample.table_digest) return;
  findings_.add_violation(Promise::kP2, [&] {
    return fmt::format("{}: table version {} has digest {}, but was also reported with {}", context,
                       sample.table_version, sample.table_digest, digest);
  });
}

void Checker::check_rule_version(const StatusSample& sample, const std::string& context) {
  const History::NodeRecord& node = history_->nodes[sample.node];
  if (!node.is_filter || sample.rule_version == 0) return;
  const uint64_t acknowledged = node.acknowledgements.empty() ? 0 : node.acknowledgements.back().version;
  if (sample.rule_version > acknowledged) {
    update_history([&](History& history) {
      history.nodes[sample.node].acknowledgements.push_back({read_time_(), sample.rule_version});
    });
  } else if (sample.rule_version < acknowledged) {
    findings_.add_violation(Promise::kP3, [&] {
      return fmt::format("{}: runs rule version {} after version {}", context, sample.rule_version, acknowledged);
    });
  }
}

void Checker::check_session_counts(const StatusSample& sample, const std::string& context) {
  if (!sample.is_ready) return;
  const uint64_t strong_session_bound = strong_session_bound_;
  if (sample.session_count > sample.weak_session_count + strong_session_bound) {
    findings_.add_violation(Promise::kP7, [&] {
      return fmt::format("{}: holds {} strong sessions, but only {} flows could prove themselves", context,
                         sample.session_count - sample.weak_session_count, strong_session_bound);
    });
  }
  // The counts justify pressure, so they must not exceed the ground truth.
  const uint64_t session_bound = strong_session_bound + weak_session_bound_;
  const uint64_t weak_session_count_max =
      std::min(site_limits_.get_weak_session_cap(session_count_max_), session_bound);
  if (sample.weak_session_count > weak_session_count_max) {
    findings_.add_violation(Promise::kP7, [&] {
      return fmt::format("{}: holds {} weak sessions, but their cap and the flows allow {}", context,
                         sample.weak_session_count, weak_session_count_max);
    });
  }
}

Findings Checker::get_findings() const {
  const std::scoped_lock lock(mutex_);
  return findings_;
}

}  // namespace seawall::lab
