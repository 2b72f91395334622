#include "node/evidence/traffic_comparison.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

namespace seawall {
namespace {

using nlohmann::json;

/// deploy/prometheus/alerts.yml has the same form of limit.
constexpr double kMissingCountMin = 100;
constexpr double kMissingShareMin = 0.05;
constexpr double kStandardDeviationCount = 5;

struct Bounds {
  double lower = 0;
  double upper = 0;
};

struct PrefixCounts {
  Bounds received;
  Bounds forwarded;
  Bounds mirrored;
  Bounds tapped;
  Bounds undiverted;  ///< Around the start and the end of a diversion, the filters have some of these too.
  /// By the sender of a GRE mirror, the largest inner count of one tracker. All taps count as one sender.
  std::map<std::string, double> tapped_by_source;

  double sum_tapped_sources() const {
    double tapped_count = 0;
    for (const auto& [source, count] : tapped_by_source) tapped_count += count;
    return tapped_count;
  }
};

/// The counts of all nodes in the window of one length.
struct Window {
  std::map<std::string, PrefixCounts> prefixes;
  std::set<size_t> reporting_ids;
  std::map<std::string, std::vector<std::set<size_t>>> used_ids;  ///< By role, one set per reporting node.
  double filter_period = 1;
  double tracker_period = 1;

  void add_node(const json& node, const json& window) {
    reporting_ids.insert(node.at("id").get<size_t>());
    used_ids[node.at("role")].push_back(window.at("used_ids"));
    double& period = node.at("role") == "filter" ? filter_period : tracker_period;
    period = std::max(period, window.at("period").get<double>());
    for (const auto& [name, bound] : {std::pair{"inner", &Bounds::lower}, {"outer", &Bounds::upper}}) {
      for (const auto& [prefix, stages] : window.at(name).items()) {
        PrefixCounts& counts = prefixes[prefix];
        counts.received.*bound += stages.value("received", 0.0);
        counts.forwarded.*bound += stages.value("forwarded", 0.0);
        counts.mirrored.*bound += stages.value("mirrored", 0.0);
        counts.undiverted.*bound += stages.value("undiverted", 0.0);
        // Two trackers may have a tap on the same link.
        const double tapped = stages.value("tapped", 0.0);
        counts.tapped.*bound =
            bound == &Bounds::lower ? std::max(counts.tapped.lower, tapped) : counts.tapped.upper + tapped;
      }
    }
    const json inner_tapped = window.value("inner_tapped", json::object());
    for (const auto& [prefix, counts] : inner_tapped.items()) {
      for (const auto& [source, count] : counts.items()) {
        double& count_max = prefixes[prefix].tapped_by_source[source];
        count_max = std::max(count_max, count.get<double>());
      }
    }
  }

  /// Returns whether the counts include every node of `role` that may have had traffic. A node that is not ready names
  /// all nodes, so the knowledge of one suffices.
  bool is_complete(const std::string& role) {
    return std::ranges::any_of(used_ids[role],
                               [&](const auto& ids) { return std::ranges::includes(reporting_ids, ids); });
  }

  /// Returns the share of `seen_count` that `other_count` lacks, or 0 if that is not significant. If nothing is
  /// missing, each count estimates the other, so that gives its variance. A few samples alone are never significant.
  static double compute_missing_share(double seen_count, double seen_period, double other_count, double other_period) {
    const double variance = (other_count + seen_period) * (seen_period - 1) + seen_count * (other_period - 1);
    const double sampling_error = kStandardDeviationCount * std::sqrt(variance);
    const double missing_count = seen_count - other_count;
    return missing_count > kMissingCountMin + kMissingShareMin * seen_count + sampling_error
               ? missing_count / seen_count
               : 0;
  }
};

/// Keeps the largest share of each prefix, and the order of TrafficComparison.
void add_mismatch(std::vector<TrafficMismatch>& mismatches, TrafficMismatch added) {
  if (added.missing_share == 0) return;
  const auto known = std::ranges::find(mismatches, added.prefix, &TrafficMismatch::prefix);
  if (known == mismatches.end()) {
    mismatches.push_back(std::move(added));
  } else if (known->missing_share < added.missing_share) {
    *known = std::move(added);
  }
  std::ranges::stable_sort(mismatches, std::greater<>(), &TrafficMismatch::missing_share);
}

}  // namespace

TrafficComparison compare_traffic(const json& nodes) {
  std::map<std::string, Window> windows;
  for (const json& node : nodes) {
    if (!node.contains("prefix_traffic")) continue;
    for (const auto& [length, window] : node.at("prefix_traffic").items()) windows[length].add_node(node, window);
  }
  TrafficComparison result;
  for (auto& [length, window] : windows) {
    const bool has_all_filters = window.is_complete("filter");
    const bool has_all_trackers = window.is_complete("tracker");
    bool has_unfiltered_prefix = false;
    double received_count = 0;
    for (const auto& [prefix, counts] : window.prefixes) {
      received_count += counts.received.upper;
      if (has_all_filters) {
        const auto compute_share = [&, &window = window, upper = counts.received.upper](double mirrored_count) {
          return Window::compute_missing_share(mirrored_count, window.tracker_period, upper, window.filter_period);
        };
        const double share = compute_share(std::max(counts.mirrored.lower, counts.tapped.lower));
        if (share == 0)
          add_mismatch(result.unfiltered_or_duplicated, {prefix, compute_share(counts.sum_tapped_sources()), length});
        has_unfiltered_prefix |= share > 0;
        add_mismatch(result.unfiltered, {prefix, share, length});
      }
      if (has_all_trackers) {
        const double share = Window::compute_missing_share(
            counts.forwarded.lower, window.filter_period,
            counts.mirrored.upper + counts.tapped.upper + counts.undiverted.upper, window.tracker_period);
        add_mismatch(result.unmirrored, {prefix, share, length});
      }
    }
    result.are_filters_unused |= has_unfiltered_prefix && received_count == 0;
  }
  return result;
}

}  // namespace seawall
