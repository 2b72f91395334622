#include <nlohmann/json.hpp>

#include "node/admin/endpoints.h"
#include "node/node_descriptor.h"

namespace seawall {
namespace {

using replication::Replica;
using replication::RequestId;

void list_nodes(AdminApi& api, HttpResponse& response) {
  auto nodes = nlohmann::json::array();
  for (const NodeConfig& node : get_current_cluster(api).nodes) nodes.push_back(encode_node(node));
  response.send_json({{"nodes", nodes}});
}

void put_node(AdminApi& api, const NodeConfig& node) {
  validate_node_change(api, node);
  const replication::RosterEntry entry = make_roster_entry(node);
  api.run_request([&](Replica& replica, RequestId request, Instant now) { replica.put_node(request, entry, now); });
}

}  // namespace

ClusterConfig get_current_cluster(AdminApi& api) {
  replication::Roster roster;
  api.run_on_replica([&](Replica& replica, Instant /*now*/) { roster = replica.get_roster(); });
  ClusterConfig cluster = api.get_context().get_cluster();
  cluster.nodes = decode_roster(roster);
  return cluster;
}

void validate_node_change(AdminApi& api, const NodeConfig& node) {
  ClusterConfig cluster = get_current_cluster(api);
  const auto previous = std::ranges::find(cluster.nodes, node.id, &NodeConfig::id);
  if (previous == cluster.nodes.end()) {
    cluster.nodes.push_back(node);
  } else if (previous->name == node.name) {
    *previous = node;
  } else {
    throw HttpError(kHttpConflict,
                    fmt::format("node id {} belongs to {}; choose an unused id", node.id, previous->name));
  }
  // This process may have read its cluster file before the routers of a new site were added.
  if (!node.site.empty()) cluster.routers.clear();
  validate_cluster_config(cluster);
}

void add_cluster_endpoints(AdminApi& api) {
  api.add_route("GET", "/v1/cluster/nodes", Scope::kStatusRead,
                [&api](const HttpRequest& request, HttpResponse& response) {
                  request.refuse_unknown_parameters({});
                  list_nodes(api, response);
                });
  api.add_route("POST", "/v1/cluster/nodes", Scope::kAdmin,
                [&api](const HttpRequest& request, HttpResponse& /*response*/) {
                  request.refuse_unknown_parameters({});
                  put_node(api, decode_node(request.parse_json()));
                });
  api.add_route(
      "DELETE", "/v1/cluster/nodes", Scope::kAdmin, [&api](const HttpRequest& request, HttpResponse& /*response*/) {
        request.refuse_unknown_parameters({"name"});
        const NodeId node = get_current_cluster(api).get_node(request.get_parameter("name")).id;
        api.run_request([node](Replica& replica, RequestId id, Instant now) { replica.remove_node(id, node, now); });
      });
  api.add_route("POST", "/v1/cluster/bootstrap", Scope::kAdmin,
                [&api](const HttpRequest& request, HttpResponse& /*response*/) {
                  request.refuse_unknown_parameters({});
                  api.run_on_replica([](Replica& replica, Instant now) { replica.permit_bootstrap(now); });
                });
  api.add_route("POST", "/v1/cluster/recover", Scope::kAdmin,
                [&api](const HttpRequest& request, HttpResponse& /*response*/) {
                  request.refuse_unknown_parameters({});
                  api.run_request([](Replica& replica, RequestId id, Instant now) { replica.force_recovery(id, now); });
                });
}

}  // namespace seawall
