#include "lab/traffic/router/routes.h"

#include <cmath>
#include <map>

#include "base/error.h"

namespace seawall::lab {
namespace {

NodeSet select_used(const NodeSet& candidates, const Health& health) {
  const NodeSet ready = candidates & health.ready;
  return ready.any() ? ready : candidates & health.usable;
}

}  // namespace

const RouterConfig& get_router(const ClusterConfig& cluster, const NodeConfig& node) {
  const auto router = std::ranges::find(cluster.routers, node.site, &RouterConfig::site);
  if (router == cluster.routers.end()) throw Error("cluster.toml lists no router at the site of {}", node.name);
  return *router;
}

RouteBuilder::RouteBuilder(const RouterSettings& settings, const ClusterConfig& cluster) : hashing_(settings.hashing) {
  std::map<std::string, size_t> site_indexes;
  for (const NodeConfig& node : cluster.nodes) {
    node_sites_[node.id] = site_indexes.try_emplace(node.site, site_indexes.size()).first->second;
    site_count_ = site_indexes.size();
    if (node.role == Role::kTracker) {
      trackers_.set(node.id);
      continue;
    }
    weights_[node.id] = filters_.count() < settings.weights.size() ? settings.weights[filters_.count()] : 1;
    filters_.set(node.id);
    Random random(node.id);
    costs_[node.id].resize(Routes::kBucketCount);
    for (float& cost : costs_[node.id]) {
      cost = static_cast<float>(-std::log1p(-to_fraction(random.draw())) / weights_[node.id]);
    }
  }
  Routes complete;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kFilter) complete.filters.push_back(node.id);
  }
  assign_modulo(complete);
  for (size_t bucket = 0; bucket < Routes::kBucketCount; ++bucket) {
    costs_[complete.buckets[bucket]][bucket] = 0;
    bucket_sites_.push_back(node_sites_[complete.buckets[bucket]]);
  }
}

void RouteBuilder::move_flows(double fraction, Random& random) {
  for (size_t& site : bucket_sites_) {
    if (random.draw_chance(fraction)) site = (site + 1 + random.draw_below(site_count_ - 1)) % site_count_;
  }
}

Routes RouteBuilder::build_routes(const Health& health, uint64_t seed) const {
  Routes routes{.health = health, .used = select_used(filters_, health) | select_used(trackers_, health), .seed = seed};
  for (NodeId node = 0; node < kNodeCountMax; ++node) {
    if (routes.used[node]) (filters_[node] ? routes.filters : routes.trackers).push_back(node);
  }
  assign_trackers(routes);
  if (routes.filters.empty()) {
    routes.buckets.fill(kNoRoute);
  } else if (hashing_ == Hashing::kModulo) {
    assign_modulo(routes);
  } else {
    assign_resilient(routes);
  }
  return routes;
}

void RouteBuilder::assign_modulo(Routes& routes) const {
  // Weighted round robin: with equal weights, bucket b goes to filter b modulo their count.
  const double weight_max = weights_[std::ranges::max(routes.filters, {}, [&](NodeId node) { return weights_[node]; })];
  std::array<double, kNodeCountMax> credits{};
  for (size_t bucket = 0, turn = 0; bucket < Routes::kBucketCount; ++turn) {
    const NodeId node = routes.filters[turn % routes.filters.size()];
    credits[node] += weights_[node] / weight_max;
    if (credits[node] < 1) continue;
    --credits[node];
    routes.buckets[bucket++] = node;
  }
}

void RouteBuilder::assign_resilient(Routes& routes) const {
  for (size_t bucket = 0; bucket < Routes::kBucketCount; ++bucket) {
    routes.buckets[bucket] = std::ranges::min(routes.filters, {}, [&](NodeId node) {
      return std::pair(node_sites_[node] != bucket_sites_[bucket], costs_[node][bucket]);
    });
  }
}

void RouteBuilder::assign_trackers(Routes& routes) const {
  routes.site_trackers.resize(site_count_);
  for (size_t site = 0; site < site_count_; ++site) {
    std::vector<NodeId>& trackers = routes.site_trackers[site];
    for (size_t offset = 0; offset < site_count_ && trackers.empty(); ++offset) {
      std::ranges::copy_if(routes.trackers, std::back_inserter(trackers),
                           [&](NodeId node) { return node_sites_[node] == (site + offset) % site_count_; });
    }
  }
}

}  // namespace seawall::lab
