#include "lab/run/rule_pusher.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "base/file.h"
#include "io/clock.h"
#include "lab/traffic/model/address_plan.h"
#include "rules/formats/parser.h"

namespace seawall::lab {

struct RulePusher::Attempt {
  uint64_t version = 0;
  uint16_t marker = 0;
  std::filesystem::path rules_path;
  std::filesystem::path log_path;
  PushId id = 0;
  Instant start;
  std::unique_ptr<ChildProcess> command;
  std::optional<int> exit_code;

  bool has_exited() {
    exit_code = command->wait_for_exit({});
    return exit_code.has_value();
  }
  bool is_accepted() const { return exit_code == 0; }
  /// Returns the version that the command reported, which is above the file's if that number was not free.
  uint64_t read_active_version() const {
    std::istringstream line(read_last_lines(log_path, 1));
    std::string word;
    uint64_t reported_version = 0;
    return line >> word >> reported_version && word == "Version" ? std::max(version, reported_version) : version;
  }
};

RulePusher::RulePusher(const RunContext& context)
    : context_(context),
      generator_(context.scenario, context.work_directory),
      mode_(context.scenario.traffic.population.is_adopted ? rules::Mode::kObserve : rules::Mode::kEnforce) {}

PushId RulePusher::write_initial_rules() {
  const std::scoped_lock lock(mutex_);
  replace_file(context_.cluster_directory.get_rules_path(), generator_.format_rules(1, next_marker_, mode_));
  return context_.engine.get_checker().begin_rule_push(1, next_marker_++);
}

void RulePusher::set_active_version(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  active_version_ = std::max(active_version_, version);
  highest_version_ = std::max(highest_version_, version);
}

Duration RulePusher::get_timeout_decrease_delay() const {
  const Scenario& scenario = context_.scenario;
  const std::filesystem::path path = context_.work_directory / "earlier-rules.toml";
  ChildProcess command(
      {{scenario.cluster.old_binary, "rules", "show", "--cluster", context_.cluster_directory.root}, {}, path});
  if (command.wait_for_exit(scenario.cluster.ready_timeout) != 0) {
    throw Error("cannot read the cluster's rule set: {}", read_last_lines(path, 1));
  }
  const rules::Timeouts active = rules::load_rules(path).timeouts;
  const auto get_delay = [&](rules::TimeoutClass timeout_class, Duration next) {
    const Duration timeout = active.at(static_cast<size_t>(timeout_class));
    return next < timeout ? timeout * 5 / 4 : Duration{};  // Cluster time runs slower than real time.
  };
  return std::max(get_delay(rules::TimeoutClass::kUdp, scenario.rules.udp_timeout),
                  get_delay(rules::TimeoutClass::kTcp, scenario.rules.tcp_timeout));
}

RulePusher::Attempt RulePusher::prepare_attempt(uint64_t version, bool is_valid) {
  // A closed port in the ephemeral range passes possible replies.
  if (next_marker_ == kEphemeralPorts.first)
    throw Error("the scenario has more rule pushes than there are marker ports");
  Attempt attempt{.version = version, .marker = next_marker_++};
  attempt.rules_path = context_.work_directory / fmt::format("push-{}.toml", attempt.marker);
  attempt.log_path = context_.work_directory / fmt::format("push-{}.log", attempt.marker);
  if (!(std::ofstream(attempt.rules_path)
        << generator_.format_rules(version, attempt.marker, mode_, is_valid) << std::flush)) {
    throw_system_error("cannot write {}", attempt.rules_path.string());
  }
  return attempt;
}

void RulePusher::push_rules(PushKind kind) {
  std::vector<Attempt> attempts;
  {
    const std::scoped_lock lock(mutex_);
    // Stale pushes alternate between the active number and the one before it.
    const uint64_t version =
        kind == PushKind::kStale ? std::max<uint64_t>(active_version_ - next_marker_ % 2, 1) : ++highest_version_;
    attempts.push_back(prepare_attempt(version, kind != PushKind::kInvalid));
    if (kind == PushKind::kConcurrent) attempts.push_back(prepare_attempt(version, true));
  }
  const std::string name =
      fmt::format("{} push of rule set {}", format_enum(kind, kPushKindNames), attempts[0].version);
  context_.log.record_event(EventKind::kPushStarted, "", "");
  for (Attempt& attempt : attempts) {
    attempt.id = context_.engine.get_checker().begin_rule_push(attempt.version, attempt.marker);
    attempt.start = read_clock();
    attempt.command = std::make_unique<ChildProcess>(
        ProcessOptions{.arguments = {context_.scenario.cluster.old_binary, "rules", "push", attempt.rules_path,
                                     "--cluster", context_.cluster_directory.root},
                       .log_path = attempt.log_path});
  }
  const auto count_exited = [&] { return std::ranges::count_if(attempts, &Attempt::has_exited); };
  context_.log.wait_until([&] { return count_exited() == std::ssize(attempts); },
                          context_.scenario.cluster.ready_timeout);

  // The exit code does not tell a refusal from a timeout, so only a set that no cluster may accept counts as refused.
  const auto accepted_count = std::ranges::count_if(attempts, &Attempt::is_accepted);
  const int accepted_count_max = kind == PushKind::kInvalid || kind == PushKind::kStale ? 0 : 1;
  const PushOutcome failure = accepted_count >= accepted_count_max ? PushOutcome::kRefused : PushOutcome::kUnknown;
  if (accepted_count > accepted_count_max) context_.log.record_failure(fmt::format("the {} was not refused", name));
  for (const Attempt& attempt : attempts) {
    record_outcome(attempt, attempt.is_accepted() && accepted_count_max > 0 ? PushOutcome::kAccepted : failure);
  }

  std::string result = accepted_count > 0 ? "accepted" : "refused";
  if (failure == PushOutcome::kUnknown) result = "unconfirmed: " + read_last_lines(attempts[0].log_path, 1);
  const Period period{attempts[0].start, read_clock(), "push", fmt::format("{}: {}", name, result)};
  context_.log.record_period(period);
  context_.log.record_event(EventKind::kPushFinished, "",
                            fmt::format("{} ({:.2f} s)", period.description, to_seconds(period.end - period.start)));
}

void RulePusher::push_enforce_mode() {
  {
    const std::scoped_lock lock(mutex_);
    mode_ = rules::Mode::kEnforce;
  }
  push_rules(PushKind::kValid);
}

void RulePusher::record_outcome(const Attempt& attempt, PushOutcome outcome) {
  const uint64_t version = outcome == PushOutcome::kAccepted ? attempt.read_active_version() : attempt.version;
  if (version != attempt.version) context_.engine.get_checker().renumber_rule_push(attempt.id, version);
  context_.engine.get_checker().end_rule_push(attempt.id, outcome);
  if (outcome == PushOutcome::kAccepted) set_active_version(version);
  remove(attempt.rules_path);
  const std::scoped_lock lock(mutex_);
  if (outcome == PushOutcome::kAccepted) {
    ++statistics_.accepted_count;
    statistics_.seconds_max = std::max(statistics_.seconds_max, to_seconds(read_clock() - attempt.start));
  } else {
    ++(outcome == PushOutcome::kRefused ? statistics_.refused_count : statistics_.unconfirmed_count);
  }
}

PushStatistics RulePusher::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

}  // namespace seawall::lab
