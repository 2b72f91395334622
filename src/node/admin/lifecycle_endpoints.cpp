#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "node/admin/endpoints.h"
#include "node/node.h"
#include "node/node_descriptor.h"

namespace seawall {
namespace {

void drain_node(Node& node, const HttpRequest& request, DrainPurpose purpose) {
  request.refuse_unknown_parameters({});
  const nlohmann::json options = request.body.empty() ? nlohmann::json::object() : request.parse_json();
  const bool is_leaving = options.value("leave", false);
  DrainOverride drain_override = DrainOverride::kNone;
  if (options.value("ignore_insert_quorum", false)) drain_override = DrainOverride::kQuorum;
  if (options.value("force", false)) drain_override = DrainOverride::kAll;
  if (options.value("before_stop", false)) purpose = DrainPurpose::kStop;
  if (options.value("before_removal", false)) purpose = DrainPurpose::kRemoval;
  require_success(node.get_drain_controller().drain_node(drain_override, purpose));
  if (is_leaving) node.get_drain_controller().prepare_removal();
}

}  // namespace

void add_lifecycle_endpoints(Node& node) {
  node.add_route("POST", "/v1/drain", Scope::kAdmin, [&node](const HttpRequest& request, HttpResponse& response) {
    drain_node(node, request, DrainPurpose::kKeepRunning);
    response.send_json(node.get_status());
  });
  node.add_route("POST", "/v1/resume", Scope::kAdmin, [&node](const HttpRequest& request, HttpResponse& response) {
    request.refuse_unknown_parameters({});
    if (node.get_stop_request().cancel_stop()) spdlog::info("the operator has cancelled the stop");
    node.get_drain_controller().resume_node();
    response.send_json(node.get_status());
  });
  node.add_route("POST", "/v1/stop", Scope::kAdmin, [&node](const HttpRequest& request, HttpResponse& response) {
    drain_node(node, request, DrainPurpose::kStop);
    response.send_json(node.get_status());
    kill(getpid(), SIGTERM);
  });
  node.add_route(
      "POST", "/v1/cluster/peers", Scope::kAdmin, [&node](const HttpRequest& request, HttpResponse& /*response*/) {
        request.refuse_unknown_parameters({});
        const NodeConfig peer = decode_node(request.parse_json());
        validate_node_change(node, peer);
        node.run_on_replica([&](replication::Replica&, Instant) { node.get_replica_host().force_peer_address(peer); });
      });
  node.add_route("POST", "/v1/bypass", Scope::kAdmin, [&node](const HttpRequest& request, HttpResponse& response) {
    request.refuse_unknown_parameters({});
    const NodeConfig& config = node.get_context().get_node();
    if (config.role != Role::kFilter) throw Error("{} is a tracker; only filters have a bypass", config.name);
    node.set_bypassed(request.parse_json().at("enabled"));
    response.send_json(node.get_status());
  });
}

}  // namespace seawall
