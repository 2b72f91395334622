#include "replication/core/site_map.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace seawall::replication {
namespace {

constexpr Duration kWindowDuration = std::chrono::seconds(2);

std::string read_site_name(const RosterEntry& node) {
  const nlohmann::json descriptor = nlohmann::json::parse(node.descriptor, nullptr, /*allow_exceptions=*/false);
  const auto site = descriptor.find("site");
  return site != descriptor.end() && site->is_string() ? site->get<std::string>() : "";
}

}  // namespace

void SiteMap::set_roster(const Roster& roster, NodeId local_id) {
  std::map<NodeId, std::string> names;
  for (const RosterEntry& node : roster.nodes) names[node.id] = read_site_name(node);
  if (std::ranges::any_of(names, [](const auto& item) { return item.second.empty(); })) names.clear();

  const std::vector<Link> previous_links = std::exchange(links_, {});
  site_nodes_.clear();
  site_indexes_.fill(0);
  const auto find_or_add_site = [&](const std::string& name) {
    const auto index = std::ranges::find(links_, name, &Link::site_name) - links_.begin();
    if (index == std::ssize(links_)) {
      const auto previous = std::ranges::find(previous_links, name, &Link::site_name);
      links_.push_back(previous != previous_links.end() ? *previous : Link{name});
      site_nodes_.emplace_back();
    }
    return static_cast<uint8_t>(index);
  };
  find_or_add_site(names[local_id]);
  for (const RosterEntry& node : roster.nodes) {
    site_indexes_.at(node.id) = find_or_add_site(names[node.id]);
    site_nodes_[site_indexes_.at(node.id)].set(node.id);
  }
  const NodeSet filters = roster.get_nodes(NodeKind::kFilter);
  is_anycast_ = std::ranges::count_if(site_nodes_, [&](const NodeSet& nodes) { return (nodes & filters).any(); }) > 1;
}

void SiteMap::record_round_trip(NodeId node, Duration round_trip, Instant now) {
  Link& link = links_[site_indexes_.at(node)];
  if (now >= link.window_start + kWindowDuration) {
    link.window_start = now;
    link.previous_round_trip_min = std::exchange(link.round_trip_min, round_trip);
  }
  link.round_trip_min = std::min(link.round_trip_min, round_trip);
}

std::optional<Duration> SiteMap::find_round_trip(NodeId node) const {
  const Link& link = links_[site_indexes_.at(node)];
  if (is_local(node) || link.window_start == kNever) return std::nullopt;
  return std::min(link.round_trip_min, link.previous_round_trip_min);
}

Duration SiteMap::get_poll_interval() const {
  const auto is_distant = [](const Link& link) {
    // No poll interval keeps a lease over a longer round trip, and more replies would add to a queue.
    const Duration round_trip = std::min(link.round_trip_min, link.previous_round_trip_min);
    return round_trip > 2 * kPollInterval && round_trip < kCurrentLease;
  };
  return std::any_of(links_.begin() + 1, links_.end(), is_distant) ? kPollInterval / 2 : kPollInterval;
}

Duration SiteMap::get_link_delay(NodeId node) const {
  return is_local(node) ? Duration{} : std::min(find_round_trip(node).value_or(kSiteRoundTripMax), kSiteRoundTripMax);
}

}  // namespace seawall::replication
