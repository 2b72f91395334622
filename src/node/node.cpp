#include "node/node.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "io/clock.h"
#include "io/thread/periodic_thread.h"
#include "io/thread/thread_priority.h"
#include "node/admin/endpoints.h"
#include "node/admin/node_report.h"
#include "node/admin/secrets_endpoints.h"
#include "node/admin/token_endpoints.h"
#include "node/mirror_inputs.h"
#include "node/node_descriptor.h"
#include "rules/lookup/rule_set.h"

namespace seawall {
namespace {

using replication::Replica;

constexpr size_t kReadyEndpointIndex = 0;
constexpr size_t kUsableEndpointIndex = 1;

/// Returns the BFD addresses of the routers that watch this node.
std::vector<Endpoint> get_router_addresses(const NodeState& state) {
  std::vector<Endpoint> addresses;
  for (const RouterConfig& router : state.get_cluster().routers) {
    if (router.sends_to(state.get_node())) addresses.push_back(router.bfd_address);
  }
  return addresses;
}

/// Returns a filter's next hops, in the order of get_router_addresses(). A tracker has none.
std::vector<Endpoint> list_next_hops(const NodeState& state) {
  std::vector<Endpoint> next_hops;
  if (state.get_node().role != Role::kFilter) return next_hops;
  for (const RouterConfig& router : state.get_cluster().routers) {
    if (router.sends_to(state.get_node())) next_hops.push_back(state.get_cluster().get_next_hop(router));
  }
  return next_hops;
}

std::vector<BfdEndpoint> make_bfd_endpoints(NodeState& state, const OutputMonitor& output_monitor,
                                            bgp::Speaker& speaker) {
  const std::vector<Endpoint> routers = get_router_addresses(state);
  // Between sites, a lease takes longer to renew than the deferral lasts.
  const auto is_at_local_site = [&](const NodeConfig& node) { return node.site == state.get_node().site; };
  const auto make_endpoint = [&](const Endpoint& address, Health health_min) {
    return BfdEndpoint{
        .local_address = address,
        .peer_addresses = routers,
        .is_healthy = [&state, health_min] { return state.get_health(read_clock()) >= health_min; },
        .is_healthy_for_peer =
            [&output_monitor, &speaker, address, routers](size_t index) {
              return !output_monitor.is_refused(index) && speaker.may_raise_bfd(address, routers[index]);
            },
        .on_session_change = [&speaker, address, routers](
                                 size_t index, bool is_up) { speaker.set_bfd_state(address, routers[index], is_up); },
        .may_recover =
            [&state](Instant failure_time) {
              return state.is_bypassed() ||
                     state.get_workers().get_state()->lease.is_accurate_after(failure_time, read_clock());
            },
        .get_health_deadline = [&state, health_min] { return state.get_workers().get_health_deadline(health_min); },
        .defers_withdrawal = std::ranges::all_of(state.get_cluster().nodes, is_at_local_site)};
  };
  return {make_endpoint(state.get_node().bfd_ready_address, Health::kReady),
          make_endpoint(state.get_node().bfd_usable_address, Health::kDegraded)};
}

/// Converts bits that follow get_router_addresses() into bits that mean the same on nodes of both roles.
replication::RouterSet to_router_set(const NodeState& state, uint64_t peers) {
  replication::RouterSet set = 0;
  const std::vector<RouterConfig>& routers = state.get_cluster().routers;
  for (size_t index = 0; index < routers.size(); ++index) {
    if (routers[index].sends_to(state.get_node())) set |= (std::exchange(peers, peers >> 1) & 1) << index;
  }
  return set;
}

std::vector<uint64_t> list_router_ids(const ClusterConfig& cluster) {
  std::vector<uint64_t> ids(cluster.routers.size());
  std::ranges::transform(cluster.routers, ids.begin(), [](const RouterConfig& router) {
    const std::string address = to_string(router.bfd_address);
    return XXH3_64bits(address.data(), address.size());
  });
  return ids;
}

/// A router that has no BFD with trackers may still send them its mirror.
bool receives_tunnel_packets(const ClusterConfig& cluster, const NodeConfig& node) {
  return !node.is_routed() && std::ranges::count(cluster.routers, node.site, &RouterConfig::site) != 0;
}

replication::Routing read_routing(const BfdTransport& bfd, const NodeState& state, uint16_t link_mtu) {
  const BfdEndpointState ready = bfd.get_state(kReadyEndpointIndex);
  const BfdEndpointState usable = bfd.get_state(kUsableEndpointIndex);
  return {.listed_routers = to_router_set(state, ~uint64_t{0}),
          .ready_routers = to_router_set(state, ready.up_peers),
          .usable_routers = to_router_set(state, usable.up_peers),
          .detection_time = std::max(ready.detection_time, usable.detection_time),
          .may_have_stale_session = ready.may_have_stale_peer,
          .link_mtu = link_mtu};
}

/// The file names the id of its node, unless it is empty. A removed node's file does not apply to a namesake.
bool read_bypass_setting(const std::filesystem::path& path, const NodeConfig& node) {
  if (!std::filesystem::exists(path)) return false;
  const std::string id = read_file(path);
  return id.empty() || id == std::to_string(node.id);
}

template <typename Result>
Result wait_for_result(std::future<Result> future) {
  try {
    return future.get();
  } catch (const std::future_error&) {
    throw HttpError(kHttpUnavailable, "the node is stopping; ask another node");
  }
}

}  // namespace

std::string require_success(const replication::RequestResult& result) {
  if (result.outcome == replication::RequestOutcome::kSucceeded) return result.message;
  throw HttpError(result.outcome == replication::RequestOutcome::kRefused ? kHttpConflict : kHttpUnavailable,
                  result.message);
}

Node::Node(const ClusterDirectory& directory, std::string_view name, Role role)
    : start_instant_(read_clock()),
      state_(directory, name, role),
      host_(state_),
      plane_(role == Role::kFilter ? make_filter_plane(state_) : make_tracker_plane(state_)),
      input_monitor_(state_.get_node().packet_address.address, state_.get_node().bfd_ready_address.address),
      output_monitor_(state_.get_node().packet_address.address, list_next_hops(state_), plane_->get_failure_finder()),
      bfd_(make_bfd_endpoints(state_, output_monitor_, bgp_speaker_),
           {state_.get_cluster().bfd_interval, static_cast<uint8_t>(state_.get_cluster().bfd_multiplier)}),
      soft_state_(state_.get_node().id, host_.get_network(), state_.get_workers(), plane_->get_soft_state_handler()),
      drain_controller_(state_, host_, state_.get_workers(), *plane_, bfd_,
                        [this] { return read_routing(bfd_, state_, /*link_mtu=*/0); }),
      admin_server_({.address = state_.get_node().admin_address,
                     .access = make_admin_access(state_.get_node(), state_.get_secrets().get_credentials()),
                     .cluster_id = state_.get_secrets().get_cluster_id(),
                     .find_principal = std::bind_front(find_token_principal, std::ref(*this))}),
      monitor_server_({.address = state_.get_node().monitor_address, .body_bytes_max = 0}) {
  try {
    start_parts();
  } catch (...) {
    stop_parts();
    throw;
  }
}

Node::~Node() { stop_parts(); }

void Node::start_parts() {
  if (read_bypass_setting(get_bypass_path(), state_.get_node())) {
    state_.get_workers().set_bypassed(true);
    spdlog::warn("the local bypass is on, so every packet is forwarded; end it with `seawall bypass off`");
  }
  state_.set_session_listener(plane_->get_session_listener());
  add_report_endpoints();
  add_lifecycle_endpoints(*this);
  add_secrets_endpoints(state_, admin_server_);
  add_route_list_endpoint(*this, admin_server_.get_router());
  add_endpoints(*this);
  plane_->add_endpoints(*this);
  if (state_.get_node().is_voter)
    attack_monitor_.emplace(*this, state_.get_join_counter(), *upstream_.get_controller());
  if (state_.get_node().is_voter) traffic_collector_.emplace(*this);
  host_.start({.on_health_change = [this] { bfd_.notify_health_change(); },
               .on_event = [this](const replication::Event& event) { plane_->on_event(event); },
               .read_routing =
                   [this, router_ids = list_router_ids(state_.get_cluster()),
                    has_tunnel = receives_tunnel_packets(state_.get_cluster(), state_.get_node()),
                    fixed_trackers = list_fixed_mirror_trackers(state_.get_cluster(), std::nullopt),
                    fixed_trackers_with_gre = list_fixed_mirror_trackers(state_.get_cluster(), state_.get_node().id)] {
                     replication::Routing routing = read_routing(bfd_, state_, input_monitor_.get_link_mtu());
                     if (!has_tunnel) routing.link_mtu = 0;
                     if (has_tunnel && input_monitor_.is_link_mtu_insufficient())
                       routing.is_link_mtu_insufficient = true;
                     if (state_.is_bypassed()) routing.is_bypassed = true;
                     if (const auto retired = drain_controller_.get_retired_routers(); retired != 0)
                       routing.retired_routers = retired;
                     if (const auto routers = router_probe_.get_answering_routers(); routers != 0)
                       routing.routers_with_other_filter = routers;
                     routing.router_ids = router_ids;
                     const bool has_gre = state_.get_workers().get_last_unspread_copy_instant() != Instant::min();
                     if (const auto trackers = has_gre ? fixed_trackers_with_gre : fixed_trackers; trackers.any())
                       routing.fixed_mirror_trackers = trackers;
                     return routing;
                   }});
  bgp_speaker_.start([this] { bfd_.notify_health_change(); });

  configure_thread("seawall", ThreadPriority::kPacket);
  plane_->start();
  soft_state_.start_thread([this] { bfd_.notify_health_change(); });
  state_.get_workers().start_workers([this](WorkerHandle& worker) { plane_->run_worker(worker); });
  configure_thread("seawall", ThreadPriority::kNormal);
  crash_marker_.emplace(state_.get_directory().get_data_directory(state_.get_node().name));
  prefix_traffic_thread_ = start_periodic_thread("prefix-traffic", PrefixTraffic::kReadInterval,
                                                 [this](const std::stop_token&) { read_prefix_traffic(); });
  admin_server_.start();
  monitor_server_.start();
  upstream_.start();
  if (attack_monitor_) attack_monitor_->start();
  if (traffic_collector_) traffic_collector_->start();
  if (state_.get_node().is_voter) feed_updater_.start();
}

void Node::stop_parts() {
  prefix_traffic_thread_ = {};
  is_stopping_ = true;
  bgp_speaker_.stop();
  feed_updater_.request_stop();
  state_.get_workers().stop_workers();
  soft_state_.stop_thread();
  host_.stop();
  feed_updater_.join();
  if (attack_monitor_) attack_monitor_->stop();
  if (traffic_collector_) traffic_collector_->stop();
  upstream_.stop();
  monitor_server_.stop();
  admin_server_.stop();
  plane_->stop();
}

void Node::add_route(std::string method, std::string path, RouteAccess access, HttpHandler handler) {
  admin_server_.add_route(std::move(method), std::move(path), access, std::move(handler));
}

void Node::add_monitor_route(std::string path, HttpHandler handler) {
  monitor_server_.add_route("GET", std::move(path), Scope::kAnyToken, std::move(handler));
}

void Node::run_on_replica(const ReplicaTask& task) { wait_for_result(host_.submit_task(task)); }

std::string Node::run_request(const RequestStarter& start) {
  return require_success(wait_for_result(host_.submit_request(start)));
}

std::optional<replication::RuleSet> Node::get_active_rules() {
  std::optional<replication::RuleSet> active;
  run_on_replica([&](Replica& /*replica*/, Instant /*now*/) { active = host_.get_active_rules(); });
  return active;
}

nlohmann::json Node::get_status() {
  nlohmann::json status = format_status(collect_report());
  status["prefix_traffic"] = prefix_traffic_.format_windows(read_clock());
  return status;
}

void Node::read_prefix_traffic() {
  const auto state = state_.get_workers().get_state();
  const Instant now = read_clock();
  const NodeConfig& self = state_.get_node();
  const replication::Lease& lease = state->lease;
  const replication::NodeSet& known_nodes = self.role == Role::kFilter ? lease.used_filters : lease.usable_trackers;
  const bool is_ready = lease.get_health(now) == Health::kReady;
  replication::NodeSet used_nodes;
  for (const NodeConfig& node : state->cluster->nodes) {
    used_nodes[node.id] = node.role == self.role && (known_nodes[node.id] || !is_ready);
  }
  const uint64_t loss_count = plane_->count_queue_drops() + plane_->count_send_failures();
  prefix_traffic_.read_samples(state->rules.get(), loss_count, used_nodes.set(self.id), now,
                               upstream_.make_diversion_test());
}

void Node::add_report_endpoints() {
  const auto send_status = [this](const HttpRequest& request, HttpResponse& response) {
    request.refuse_unknown_parameters({});
    response.send_json(get_status());
  };
  add_route("GET", "/v1/status", Scope::kStatusRead, send_status);
  add_monitor_route("/v1/status", [this](const HttpRequest&, HttpResponse& response) {
    nlohmann::json status = get_status();
    remove_block_counters(status);
    response.send_json(status);
  });
  add_monitor_route("/metrics", [this](const HttpRequest&, HttpResponse& response) {
    NodeReport report = collect_report();
    remove_block_counters(report);
    response.send(200, "text/plain; version=0.0.4; charset=utf-8", format_metrics(report));
  });
}

NodeReport Node::collect_report() {
  NodeReport report{
      .node = state_.get_node(),
      .is_bypassed = state_.is_bypassed(),
      .router_count = get_router_addresses(state_).size(),
      .connected_router_count = static_cast<size_t>(std::popcount(bfd_.get_state(kUsableEndpointIndex).up_peers))};
  run_on_replica([&](Replica& replica, Instant now) {
    report.replica = replica.get_status(now);
    report.replica.counters.delays.apply = host_.get_iteration_delays();
    report.replica.is_under_pressure |= plane_->is_under_pressure(now);
    if (report.replica.unready_reason.empty() && state_.get_workers().is_loading_hints()) {
      report.replica.unready_reason = "loading the flows that have no session";
    }
    if (auto failure = input_monitor_.describe_failure(); !failure.empty()) report.replica.unready_reason = failure;
    report.health = state_.get_health(now);
    report.output_failure = output_monitor_.describe_failure();
    report.has_stalled_worker = state_.get_workers().has_stalled_worker(now);
    report.uptime = now - start_instant_;
  });
  plane_->add_stage_delays(report.replica.counters.delays);
  report.is_stop_pending = stop_request_.is_pending();
  const ClusterConfig& cluster = state_.get_cluster();
  report.is_bfd_slow = report.replica.routing.detection_time > 2 * cluster.bfd_multiplier * cluster.bfd_interval;
  report.counters = list_replica_counters(report.replica.counters);
  std::ranges::move(soft_state_.get_counters(), std::back_inserter(report.counters));
  std::ranges::move(list_local_counters(), std::back_inserter(report.counters));
  std::ranges::move(prefix_traffic_.list_counters(), std::back_inserter(report.counters));
  report.recent_increases = recent_counters_.compute_increases(report.counters);
  report.disk_error_age = recent_counters_.find_disk_error_age(read_clock());
  if (const auto rules = state_.get_rules()) add_rule_figures(rules->get_spec(), report);
  return report;
}

std::vector<NamedValue> Node::list_local_counters() {
  std::vector<NamedValue> counters{{.name = "consecutive_crashes",
                                    .help = "Processes that ended without a clean stop just before this one.",
                                    .value = crash_marker_->get_crash_count(),
                                    .is_gauge = true}};
  counters.push_back({"disk_errors", "Failed writes and damaged files.",
                      host_.get_disk().get_error_count() + upstream_.get_disk_error_count() +
                          (attack_monitor_ ? attack_monitor_->get_disk_error_count() : 0) +
                          (traffic_collector_ ? traffic_collector_->get_disk_error_count() : 0)});
  counters.push_back({"peer_refusals", "Connections refused for their cluster, key or node id.",
                      host_.get_network().get_refusal_count()});
  counters.push_back({.name = "routers_without_next_hop",
                      .help = "Routers that lack next_hop in the cluster file, and so depend on another router.",
                      .value = state_.get_cluster().list_undeclared_routers().size(),
                      .is_gauge = true});
  counters.push_back({.name = "bgp_sessions_down",
                      .help = "BGP sessions with routers that are not established.",
                      .value = static_cast<uint64_t>(
                          std::ranges::count(bgp_speaker_.list_sessions(), false, &bgp::SessionStatus::is_established)),
                      .is_gauge = true});
  std::ranges::move(upstream_.get_counters(), std::back_inserter(counters));
  std::ranges::move(feed_updater_.get_counters(), std::back_inserter(counters));
  std::ranges::move(plane_->get_counters(), std::back_inserter(counters));
  if (attack_monitor_) std::ranges::move(attack_monitor_->get_counters(), std::back_inserter(counters));
  return counters;
}

std::filesystem::path Node::get_bypass_path() const {
  return state_.get_directory().get_data_directory(state_.get_node().name) / "bypass";
}

void Node::set_bypassed(bool is_bypassed) {
  state_.get_workers().set_bypassed(is_bypassed);
  bfd_.notify_health_change();
  spdlog::warn("the local bypass is {}", is_bypassed ? "on: every packet is forwarded" : "off");
  try {
    if (is_bypassed) {
      replace_file(get_bypass_path(), std::to_string(state_.get_node().id));
    } else {
      std::filesystem::remove(get_bypass_path());
      sync_parent_directory(get_bypass_path());
    }
  } catch (const std::runtime_error& error) {
    throw HttpError(kHttpInternalError,
                    fmt::format("the change is in effect, but a restart will undo it: {}", error.what()));
  }
}

void Node::run_maintenance() {
  state_.get_table().reserve_ipv6_records();
  recent_counters_.record_if_due(read_clock(), [this] { return list_local_counters(); });
  check_packet_ports();
  drain_controller_.resume_if_needed();
  if (state_.get_node().role == Role::kFilter) reserve_worker_cores();
  reconcile_roster();
}

void Node::check_packet_ports() {
  input_monitor_.check_input();
  const bool has_input = input_monitor_.describe_failure().empty();
  const bool has_output_changed = has_input && output_monitor_.check_output(plane_->count_send_failures());
  const bool has_failed = !has_input || !output_monitor_.describe_failure().empty();
  if (state_.get_workers().set_output_failed(has_failed) != has_failed || has_output_changed) {
    bfd_.notify_health_change();
  }
}

void Node::reserve_worker_cores() {
  if (has_reserved_worker_cores_ || !state_.get_workers().get_state()->lease.is_serving) return;
  has_reserved_worker_cores_ = true;
  exclude_threads_from_cores(state_.get_node().cores);
}

void Node::reconcile_roster() {
  if (is_roster_reconciled_) return;
  const replication::RosterEntry configured = make_roster_entry(state_.get_node());
  std::optional<replication::RosterEntry> replicated;
  run_on_replica([&](Replica& replica, Instant now) {
    const auto* entry = replica.get_roster().find_node(configured.id);
    if (entry != nullptr && replica.get_status(now).is_current) replicated = *entry;
  });
  if (!replicated) return;
  is_roster_reconciled_ = true;
  if (replicated->kind != configured.kind || *replicated == configured) return;
  spdlog::info("publishing this node's changed entry in cluster.toml");
  const auto put_entry = [&](Replica& replica, replication::RequestId request, Instant now) {
    replica.put_node(request, configured, now);
  };
  is_roster_reconciled_ = host_.submit_request(put_entry).get().outcome != replication::RequestOutcome::kUnavailable;
}

}  // namespace seawall
