#include "node/admin/protection.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <span>

#include "io/http/cluster_status.h"
#include "node/admin/site_assessment.h"
#include "node/evidence/traffic_comparison.h"
#include "node/evidence/upstream_assessment.h"
#include "replication/model/quorum.h"

namespace seawall {
namespace {

using nlohmann::json;
using Nodes = std::vector<const json*>;

enum class Level : uint8_t { kProtected, kWarning, kPartial, kUnknown, kUnprotected };

struct LevelText {
  std::string_view name;
  std::string_view summary_start;
};

constexpr std::array<LevelText, 5> kLevels{{{"protected", "Players are protected"},
                                            {"warning", "Players are protected, but "},
                                            {"partial", "Players are only partly protected: "},
                                            {"unprotected", "Protection is unknown: "},
                                            {"unprotected", "Players are NOT protected: "}}};

/// A crash or a disk error is reported for this long. deploy/prometheus/alerts.yml has the same two limits.
constexpr double kFaultDisplaySeconds = 600;
constexpr double kLossFractionMax = 0.001;
/// Fewer recent packets are no evidence about the mirror or about loss.
constexpr double kPacketCountMin = 100;
constexpr std::string_view kOutputFailureText = "the filters cannot send to the next hop";

/// Returns the number or Boolean at a JSON pointer, or 0 if the node does not report it.
double get_number(const json& node, const std::string& path) {
  const json value = node.value(json::json_pointer(path), json());
  return value.is_number() ? value.get<double>() : static_cast<double>(value == true);
}

double sum_numbers(const Nodes& nodes, const std::string& path) {
  double sum = 0;
  for (const json* node : nodes) sum += get_number(*node, path);
  return sum;
}

std::string format_age(double seconds) {
  return seconds < 120 ? fmt::format("{:.0f} s ago", seconds) : fmt::format("{:.0f} min ago", seconds / 60);
}

class Assessment {
 public:
  explicit Assessment(const json& nodes) {
    for (const json& node : nodes) {
      all_nodes_.push_back(&node);
      if (node.at("state") != "ready" && node.at("state") != "degraded") continue;
      (node.at("role") == "filter" ? filters_ : trackers_).push_back(&node);
    }
    const auto unauthenticated = std::ranges::find_if(
        nodes, [](const json& node) { return node.at("role") == "filter" && node.contains("has_certificate_error"); });
    if (filters_.empty() && unauthenticated != nodes.end()) {
      add_problem(Level::kUnknown, "{} answers, but could not be authenticated",
                  unauthenticated->at("name").get<std::string>());
    } else {
      check_forwarding();
      check_modes();
      check_confirmation();
      check_activation_quorum();
    }
    for (const std::string& name : list_omitted_nodes(nodes)) {
      add_problem(Level::kWarning, "nothing is known about {}, which this cluster.toml lacks", name);
    }
    for (const SiteProblem& problem : assess_sites(nodes)) {
      problems_.push_back({problem.stops_joins ? Level::kPartial : Level::kWarning, problem.text});
    }
    for (const UpstreamProblem& problem : assess_upstream(nodes)) {
      problems_.push_back({problem.harms_players ? Level::kPartial : Level::kWarning, problem.text});
    }
    for (const json& node : nodes) check_state(node);
    for (const json& node : nodes) check_faults(node);
    check_traffic(compare_traffic(nodes));
    std::ranges::stable_sort(problems_, std::greater<>(), &Problem::level);
  }

  json format_result() const {
    const Problem worst = problems_.empty() ? Problem{} : problems_.front();
    const auto get_text = [](const Problem& problem) { return kLevels.at(static_cast<size_t>(problem.level)); };
    json problems = json::array();
    for (const Problem& problem : problems_) {
      problems.push_back({{"level", get_text(problem).name}, {"text", problem.text}});
    }
    return {{"level", get_text(worst).name},
            {"summary", fmt::format("{}{}.", get_text(worst).summary_start, worst.text)},
            {"problems", std::move(problems)}};
  }

 private:
  struct Problem {
    Level level = Level::kProtected;
    std::string text;
  };

  template <typename... Arguments>
  void add_problem(Level level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    problems_.push_back({level, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  void check_forwarding() {
    if (filters_.empty() && sum_numbers(all_nodes_, "/has_output_failure") > 0) {
      return add_problem(Level::kUnprotected, kOutputFailureText);
    }
    const bool has_answer = std::ranges::any_of(all_nodes_, [](const json* node) {
      return node->at("role") == "filter" && node->at("state") != "unreachable";
    });
    if (filters_.empty())
      return add_problem(Level::kUnprotected, "no filter {}", has_answer ? "is in service" : "answers");
    if (sum_numbers(filters_, "/connected_router_count") == 0) {
      add_problem(Level::kUnprotected, "no router has a BFD session with a filter");
    }
    std::vector<std::string> bypassed_names;
    for (const json* filter : filters_) {
      if (get_number(*filter, "/is_bypassed") != 0) bypassed_names.push_back(filter->at("name"));
    }
    if (bypassed_names.size() == filters_.size()) {
      add_problem(Level::kUnprotected, "every filter is in bypass and forwards attacks");
    } else if (!bypassed_names.empty()) {
      add_problem(Level::kPartial, "the bypass of {} forwards attacks", fmt::join(bypassed_names, ", "));
    }
    for (const json* filter : filters_) {
      if (const double count = get_number(*filter, "/counters/routers_without_next_hop"); count > 0) {
        add_problem(Level::kWarning,
                    "{} [[router]] tables in the cluster.toml of {} lack next_hop, and fail with another router", count,
                    filter->at("name").get<std::string>());
      }
    }
    const double failure_count = sum_numbers(filters_, "/recent/send_failures");
    if (2 * failure_count > sum_numbers(filters_, "/recent/packets_forwarded") && failure_count >= kPacketCountMin) {
      add_problem(Level::kUnprotected, kOutputFailureText);
    }
  }

  void check_modes() {
    if (filters_.empty()) return;
    const json& filter =
        *std::ranges::max(filters_, {}, [](const json* node) { return get_number(*node, "/rule_version"); });
    const auto count_in_mode = [&](std::string_view kind, std::string_view mode) {
      return get_number(filter, fmt::format("/counters/{}/{}", kind, mode));
    };
    const double enforced_count = count_in_mode("protected_prefixes", "enforce");
    const double prefix_count =
        enforced_count + count_in_mode("protected_prefixes", "observe") + count_in_mode("protected_prefixes", "bypass");
    const bool is_any_enforced = enforced_count + count_in_mode("server_modes", "enforce") > 0;
    for (const char* mode : {"bypass", "observe"}) {
      if (const double count = count_in_mode("protected_prefixes", mode); count > 0) {
        add_problem(is_any_enforced ? Level::kPartial : Level::kUnprotected,
                    "{} mode forwards attacks on {} of {} prefixes", mode, count, prefix_count);
      }
      if (const double count = count_in_mode("server_modes", mode); count > 0) {
        add_problem(Level::kPartial, "{} mode forwards attacks on {} of the servers", mode, count);
      }
    }
  }

  void check_confirmation() {
    if (sum_numbers(all_nodes_, "/has_quorum") == 0) {
      add_problem(Level::kPartial, "the trackers have no quorum, so new players get no session");
    }
    if (trackers_.empty()) return;
    if (sum_numbers(trackers_, "/connected_router_count") == 0) {
      add_problem(Level::kWarning, "no router has a BFD session with a tracker");
    }
    const double inbound_count = sum_numbers(all_nodes_, "/recent/mirror_packets/inbound");
    const double outbound_count = sum_numbers(all_nodes_, "/recent/mirror_packets/outbound");
    const bool has_all_counts =
        std::ranges::all_of(trackers_, [](const json* node) { return node->contains("recent"); });
    if (has_all_counts && inbound_count + outbound_count == 0 &&
        sum_numbers(filters_, "/recent/packets_forwarded") >= kPacketCountMin) {
      add_problem(Level::kPartial, "no tracker receives the mirror, so new players get no session");
    } else if (inbound_count * outbound_count == 0 && inbound_count + outbound_count >= kPacketCountMin) {
      add_problem(Level::kPartial, "the mirror has no {} packets, so new players get no session",
                  inbound_count == 0 ? "inbound" : "outbound");
    }
    const double occupancy = sum_numbers(trackers_, "/session_count") / sum_numbers(trackers_, "/max_sessions");
    if (occupancy > 0.9) {
      add_problem(occupancy > 0.95 ? Level::kPartial : Level::kWarning, "the session table is {:.0f}% full",
                  100 * occupancy);
    }
  }

  void check_activation_quorum() {
    replication::NodeCounts roster;
    replication::NodeCounts answering;
    for (const json* node : all_nodes_) {
      for (replication::NodeCounts* counts : {&roster, &answering}) {
        if (counts == &answering && node->at("state") == "unreachable") continue;
        counts->voter_count += node->value("is_voter", false) ? 1 : 0;
        counts->filter_count += node->at("role") == "filter" ? 1 : 0;
      }
    }
    if (!replication::Quorums(roster).is_activation_quorum(answering)) {
      add_problem(Level::kWarning, "the rules are frozen, because only {} of {} voters and {} of {} filters answer",
                  answering.voter_count, roster.voter_count, answering.filter_count, roster.filter_count);
    }
  }

  void check_traffic(const TrafficComparison& comparison) {
    constexpr size_t kListedCountMax = 5;
    const auto report = [&](std::span<const TrafficMismatch> mismatches, Level level, std::string_view consequence) {
      for (const TrafficMismatch& mismatch : mismatches.first(std::min(mismatches.size(), kListedCountMax))) {
        add_problem(level, "in the last {} s, at least {:.0f}% of the packets to {} {}", mismatch.window_seconds,
                    std::floor(100 * mismatch.missing_share), mismatch.prefix, consequence);
      }
      if (mismatches.size() > kListedCountMax) {
        add_problem(level, "packets to {} more prefixes {}", mismatches.size() - kListedCountMax, consequence);
      }
    };
    report(comparison.unfiltered, comparison.are_filters_unused ? Level::kUnprotected : Level::kPartial,
           "bypassed the filters");
    report(comparison.unfiltered_or_duplicated, Level::kWarning, "bypassed the filters, or were copied by two mirrors");
    report(comparison.unmirrored, Level::kPartial, "were forwarded but not mirrored, so players there get no session");
  }

  void check_state(const json& node) {
    const std::string name = node.at("name");
    const std::string state = node.at("state");
    const std::string reason = node.value("reason", "");
    if (state != "ready") {
      add_problem(Level::kWarning, "{} is {}{}", name, state, reason.empty() ? "" : " (" + reason + ")");
      return;
    }
    const double router_count = get_number(node, "/router_count");
    const double missing_count = router_count - get_number(node, "/connected_router_count");
    const Nodes& same_role = node.at("role") == "filter" ? filters_ : trackers_;
    if (missing_count > 0 && sum_numbers(same_role, "/connected_router_count") > 0) {
      add_problem(Level::kWarning, "{} has no BFD session with {} of {} routers", name, missing_count, router_count);
    }
    if (get_number(node, "/counters/bgp_sessions_down") > 0) {
      add_problem(Level::kWarning, "{} lacks a BGP session with a router", name);
    }
    if (get_number(node, "/is_stop_pending") != 0) add_problem(Level::kWarning, "{} is waiting to stop", name);
    if (get_number(node, "/is_bfd_slow") != 0) {
      add_problem(Level::kWarning, "a router needs {:.0f} ms to notice a crash of {}",
                  1000 * get_number(node, "/bfd_detection_seconds"), name);
    }
  }

  void check_faults(const json& node) {
    const std::string name = node.at("name");
    const bool is_filter = node.at("role") == "filter";
    const auto check_loss = [&](double lost_count, double total_count, std::string_view cause) {
      if (lost_count < kPacketCountMin / 10 || lost_count <= kLossFractionMax * total_count) return;
      add_problem(is_filter ? Level::kPartial : Level::kWarning, "{} loses {:.1f}% of its packets {}", name,
                  100 * lost_count / std::max(total_count, lost_count), cause);
    };
    const double drop_count = get_number(node, "/recent/socket_drops");
    check_loss(drop_count, drop_count + get_number(node, "/recent/packets_received"), "at a full receive queue");
    check_loss(get_number(node, "/recent/send_failures"), get_number(node, "/recent/packets_forwarded"),
               "in failed sends");
    if (get_number(node, "/under_pressure") != 0 && (is_filter || get_number(node, "/is_primary") != 0)) {
      add_problem(Level::kWarning, "{} is under pressure and delays some new players", name);
    }
    const double uptime = get_number(node, "/uptime_seconds");
    if (const double count = get_number(node, "/counters/consecutive_crashes");
        count > 0 && uptime < kFaultDisplaySeconds) {
      add_problem(Level::kWarning, "{} crashed{} and restarted {}", name,
                  count > 1 ? fmt::format(" {} times", count) : "", format_age(uptime));
    }
    if (const json age = node.value("disk_error_age_seconds", json()); age.is_number() && age < kFaultDisplaySeconds) {
      add_problem(Level::kWarning, "{} had a disk error {}", name, format_age(age));
    }
    const json failed_updates = node.value(json::json_pointer("/counters/list_update_failed"), json::object());
    for (const auto& [list, has_failed] : failed_updates.items()) {
      if (has_failed == 1) add_problem(Level::kWarning, "the list {} is outdated; see `seawall rules lists`", list);
    }
    const json port_problems = node.value(json::json_pointer("/counters/port_problem"), json::object());
    for (const auto& [problem, is_present] : port_problems.items()) {
      if (is_present == 1) add_problem(Level::kWarning, "the packet port of {} reports {}", name, problem);
    }
  }

  Nodes all_nodes_;
  Nodes filters_;  ///< This and the next have only the nodes that routers may use.
  Nodes trackers_;
  std::vector<Problem> problems_;
};

}  // namespace

json assess_protection(const json& nodes) { return Assessment(nodes).format_result(); }

}  // namespace seawall
