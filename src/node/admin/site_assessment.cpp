#include "node/admin/site_assessment.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "replication/core/site_map.h"
#include "replication/model/quorum.h"

namespace seawall {
namespace {

using nlohmann::json;

/// A link of exactly kSiteRoundTripMax measures a little more, because the nodes take time to answer.
constexpr std::chrono::milliseconds kMeasurementMargin{5};

struct Site {
  replication::NodeCounts counts;
  bool has_ready_filter = false;
  bool has_tracker = false;
  bool has_serving_tracker = false;
  bool has_answering_voter = false;
};

using Sites = std::map<std::string, Site>;

Sites collect_sites(const json& nodes) {
  Sites sites;
  for (const json& node : nodes) {
    if (!node.contains("site")) return {};
    Site& site = sites[node.at("site")];
    const json& state = node.at("state");
    const bool is_filter = node.at("role") == "filter";
    const bool is_voter = node.value("is_voter", false);
    site.counts.filter_count += is_filter ? 1 : 0;
    site.counts.voter_count += is_voter ? 1 : 0;
    site.has_ready_filter |= is_filter && state == "ready";
    site.has_tracker |= !is_filter;
    site.has_serving_tracker |= !is_filter && (state == "ready" || state == "degraded");
    site.has_answering_voter |= is_voter && state != "unreachable";
  }
  return sites;
}

void check_links(const json& nodes, const Sites& sites, std::vector<SiteProblem>& problems) {
  // The shortest round trip that any node has measured, in seconds. It is infinite if none hears the other site.
  std::map<std::pair<std::string, std::string>, double> round_trips;
  for (const json& node : nodes) {
    const json reported = node.value("site_round_trip_seconds", json::object());
    for (const auto& [other, seconds] : reported.items()) {
      // Every node polls the voters, so only a site with one must answer.
      if (!sites.contains(other) || !sites.at(other).has_answering_voter) continue;
      const std::string own = node.at("site");
      double& shortest = round_trips.try_emplace(std::minmax(own, other), HUGE_VAL).first->second;
      if (seconds.is_number()) shortest = std::min(shortest, seconds.get<double>());
    }
  }
  const auto limit = std::chrono::duration_cast<std::chrono::milliseconds>(replication::kSiteRoundTripMax);
  for (const auto& [names, seconds] : round_trips) {
    if (std::chrono::duration<double>(seconds) <= limit + kMeasurementMargin) continue;
    const std::string finding =
        seconds == HUGE_VAL ? "is down or too slow" : fmt::format("has a round trip of {:.0f} ms", 1000 * seconds);
    problems.push_back({fmt::format("the link between sites {} and {} {}; the limit is {} ms", names.first,
                                    names.second, finding, limit.count())});
  }
}

}  // namespace

std::vector<SiteProblem> assess_sites(const json& nodes) {
  const Sites sites = collect_sites(nodes);
  std::vector<SiteProblem> problems;
  if (sites.size() < 2) return problems;
  check_links(nodes, sites, problems);
  replication::NodeCounts total;
  for (const auto& [name, site] : sites) {
    total.voter_count += site.counts.voter_count;
    total.filter_count += site.counts.filter_count;
  }
  for (const auto& [name, site] : sites) {
    if (site.counts.filter_count != 0 && !site.has_ready_filter) {
      problems.push_back({fmt::format("site {} has no ready filter, so its routers withdraw its announcement", name)});
    } else if (site.has_ready_filter && site.has_tracker && !site.has_serving_tracker) {
      problems.push_back({fmt::format("site {} has no tracker in service, so new players there get no session", name),
                          /*stops_joins=*/true});
    }
    const replication::NodeCounts others{total.voter_count - site.counts.voter_count,
                                         total.filter_count - site.counts.filter_count};
    if (!replication::Quorums(total).is_insert_quorum(others)) {
      problems.push_back({fmt::format(
          "a failure of site {} would stop all new sessions: it has {} of {} voters and {} of {} filters", name,
          site.counts.voter_count, total.voter_count, site.counts.filter_count, total.filter_count)});
    }
  }
  return problems;
}

}  // namespace seawall
