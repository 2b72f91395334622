#include "lab/cluster/local_cluster.h"

#include <fmt/core.h>
#include <algorithm>

#include <csignal>
#include <fstream>
#include <random>

#include "base/error.h"
#include "base/file.h"
#include "base/file_descriptor.h"
#include "io/socket_address.h"
#include "io/thread/thread_priority.h"
#include "lab/cluster/network_namespace.h"
#include "lab/cluster/packet_loss.h"
#include "lab/traffic/model/address_plan.h"

namespace seawall::lab {
namespace {

bool is_port_free(unsigned port, int socket_type) {
  const FileDescriptor probe(socket(AF_INET, socket_type | SOCK_CLOEXEC, 0));
  const int reuses_address = socket_type == SOCK_STREAM ? 1 : 0;  // As the nodes do: a port in TIME_WAIT is free.
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof(reuses_address));
  const auto address = SocketAddress::from_endpoint({Address::from_ipv4(INADDR_LOOPBACK), static_cast<uint16_t>(port)});
  return bind(probe.get(), &address.generic, address.get_size()) == 0;
}

unsigned read_ephemeral_port_min() {
  unsigned port = 32'768;  // The kernel's default, which a failed open leaves.
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> port;
  return port;
}

/// Stays below the ephemeral ports, so that no outgoing connection takes the port of a node while it restarts.
unsigned find_free_ports(unsigned port_count) {
  constexpr unsigned kPortMin = 10'000;
  // If the ephemeral ports leave no room, a collision cannot be ruled out.
  const unsigned ephemeral_port_min = read_ephemeral_port_min();
  const unsigned port_end = ephemeral_port_min >= kPortMin + port_count ? ephemeral_port_min : 32'768;
  std::random_device random;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const unsigned first = std::uniform_int_distribution(kPortMin, port_end - port_count)(random);
    unsigned port = first;
    while (port < first + port_count && is_port_free(port, SOCK_STREAM) && is_port_free(port, SOCK_DGRAM)) ++port;
    if (port == first + port_count) return first;
  }
  throw Error("found no {} consecutive free ports from {} to {}; check that the loopback interface is up", port_count,
              kPortMin, port_end - 1);
}

void run_init(const ClusterSettings& settings, const ClusterDirectory& directory) {
  const unsigned base_port =
      find_free_ports(get_loopback_port_count(settings.trackers.node_count + settings.filters.node_count));
  const std::filesystem::path log_path = directory.root.parent_path() / "init.log";
  ChildProcess init({.arguments = {settings.old_binary, "init", directory.root, "--trackers",
                                   std::to_string(settings.trackers.node_count), "--filters",
                                   std::to_string(settings.filters.node_count), "--base-port",
                                   std::to_string(base_port), "--protect", to_string(kProtectedIpv4Prefix)},
                     .log_path = log_path});
  if (init.wait_for_exit(settings.ready_timeout) != 0) {
    throw Error("{} init failed: {}", settings.old_binary.string(), read_last_lines(log_path, 5));
  }
}

void assign_workers(const RoleSettings& settings, Role role, bool pins_workers, std::vector<NodeConfig>& nodes) {
  size_t core_index = 0;
  for (NodeConfig& node : nodes) {
    if (node.role != role) continue;
    node.worker_count = settings.worker_count;
    while (pins_workers && !settings.cores.empty() && node.cores.size() < node.worker_count) {
      node.cores.push_back(settings.cores[core_index++ % settings.cores.size()]);
    }
  }
}

/// Returns `cores` without those that only other nodes' workers are pinned to. A node that loads a snapshot at control
/// priority would otherwise starve such a worker, which cannot happen on separate machines.
std::vector<unsigned> exclude_other_workers(std::vector<unsigned> cores, const NodeConfig& node,
                                            const ClusterConfig& config) {
  std::erase_if(cores, [&](unsigned core) {
    const auto uses_core = [&](const NodeConfig& other) { return std::ranges::count(other.cores, core) > 0; };
    return !uses_core(node) && std::ranges::any_of(config.nodes, uses_core);
  });
  return cores;
}

ClusterConfig create_cluster(const Scenario& scenario, const ClusterDirectory& directory) {
  const ClusterSettings& settings = scenario.cluster;
  const LinkType link_type = scenario.traffic.link_type;
  const bool has_link_loss = scenario.has_fault(FaultType::kLinkLoss);
  if (link_type != LinkType::kLoopback || has_link_loss || scenario.has_fault(FaultType::kRouterLink)) {
    enter_network_namespace(directory.root.parent_path() / "network.log");
  }
  if (has_link_loss) PacketLoss::prepare_loopback(directory.root.parent_path());
  run_init(settings, directory);
  ClusterConfig config = load_cluster_config(directory.get_config_path());
  config.max_sessions = settings.max_sessions;
  config.history_mebibytes = settings.history_mebibytes;
  config.use_offloads = scenario.traffic.use_offloads;
  config.bfd_interval = std::chrono::ceil<std::chrono::milliseconds>(settings.bfd_interval);
  config.bfd_multiplier = settings.bfd_multiplier;
  settings.sites.assign_sites(config);
  assign_workers(settings.trackers, Role::kTracker, settings.pins_workers, config.nodes);
  assign_workers(settings.filters, Role::kFilter, settings.pins_workers, config.nodes);
  if (link_type != LinkType::kLoopback) VethNetwork::assign_addresses(link_type, config);
  validate_cluster_config(config);
  replace_file(directory.get_config_path(), format_cluster_config(config));
  create_directories(directory.get_run_directory());
  return config;
}

}  // namespace

LocalCluster::LocalCluster(const Scenario& scenario, const ClusterDirectory& directory)
    : config_(create_cluster(scenario, directory)), stop_timeout_(scenario.cluster.ready_timeout) {
  if (scenario.traffic.link_type != LinkType::kLoopback)
    network_.emplace(scenario, config_, directory.root.parent_path());
  for (const NodeConfig& node : config_.nodes) {
    const RoleSettings& role = node.role == Role::kFilter ? scenario.cluster.filters : scenario.cluster.trackers;
    nodes_.emplace_back(node, directory, scenario.cluster.old_binary, exclude_other_workers(role.cores, node, config_));
    if (scenario.cluster.uses_warm_restarts) nodes_.back().retain_memory();
  }
  // The lab's checks and polls run for milliseconds at a time, which would count as a filter's added delay.
  if (!scenario.traffic.cores.empty()) set_cores_allowed(scenario.cluster.filters.cores, false);
  links_.add_routes(scenario, nodes_);
}

std::vector<std::string> LocalCluster::stop_nodes() {
  for (NodeProcess& node : nodes_) node.request_exit(SIGINT);
  std::vector<std::string> problems;
  for (NodeProcess& node : nodes_) {
    const std::optional<int> code = node.wait_for_exit(stop_timeout_);
    if (code == 0) continue;
    problems.push_back(fmt::format(
        "{} {} when the cluster was stopped. The end of its log:\n{}", node.get_config().name,
        code ? fmt::format("exited with code {}", *code) : "did not exit", read_last_lines(node.get_log_path(), 10)));
  }
  return problems;
}

}  // namespace seawall::lab
