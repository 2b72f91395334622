#include "lab/cluster/veth_network.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <fstream>
#include "base/error.h"
#include "lab/cluster/network_namespace.h"
#include "lab/traffic/network/veth_sender.h"

namespace seawall::lab {
namespace {

constexpr uint32_t kRouterAddress = 0xc000'0201;  // 192.0.2.1
/// Like an interrupt, a NAPI thread must run ahead of the worker that it feeds.
constexpr int kNapiNiceValue = -15;

/// veth uses NAPI if the receiver has GRO and the sender has no TSO. Its ring has only 256 entries, so a qdisc holds
/// the rest of a batch.
std::string format_interface_setup(const std::string& name) {
  return fmt::format(R"(ip link set {0} address {1:02x} up
ethtool -K {0} tso off gro on
echo 1 > /sys/class/net/{0}/threaded
tc qdisc replace dev {0} root pfifo limit 65536
)",
                     name, fmt::join(kVethMacAddress, ":"));
}

/// Returns them in the order of their queues.
std::vector<pid_t> find_napi_threads(const std::string& interface_name) {
  std::vector<pid_t> pids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    if (name.starts_with(fmt::format("napi/{}-", interface_name))) pids.push_back(std::stoi(entry.path().filename()));
  }
  if (pids.empty()) throw Error("{} has no NAPI thread; cluster.links needs threaded NAPI", interface_name);
  std::ranges::sort(pids);
  return pids;
}

void configure_napi_thread(pid_t pid, std::span<const unsigned> cores) {
  cpu_set_t cpus{};
  for (const unsigned core : cores) CPU_SET(core, &cpus);
  if (cores.empty()) sched_getaffinity(0, sizeof(cpus), &cpus);
  if (sched_setaffinity(pid, sizeof(cpus), &cpus) != 0 || setpriority(PRIO_PROCESS, pid, kNapiNiceValue) != 0) {
    throw_system_error("cannot set the cores and the priority of NAPI thread {}", pid);
  }
}

}  // namespace

void VethNetwork::assign_addresses(LinkType link_type, ClusterConfig& config) {
  config.routers.front().address = config.next_hop.address = Address::from_ipv4(kRouterAddress);
  for (NodeConfig& node : config.nodes) {
    node.packet_address.address = Address::from_ipv4(kRouterAddress + 1 + node.id);
    if (link_type == LinkType::kXdp) node.xdp_interface = get_node_interface_name(node.id);
  }
}

VethNetwork::VethNetwork(const Scenario& scenario, const ClusterConfig& config,
                         const std::filesystem::path& work_directory) {
  const std::string router = to_string(config.next_hop.address);
  // Both ends are in one namespace, so every packet has a local source address.
  std::string script = fmt::format(R"(cd /proc/sys/net/ipv4/conf
echo 1 > all/accept_local
echo 0 | tee all/rp_filter default/rp_filter
ip address add {}/32 dev lo
)",
                                   router);
  for (const NodeConfig& node : config.nodes) {
    const std::string name = get_node_interface_name(node.id);
    const std::string peer_name = get_lab_interface_name(node.id);
    script += fmt::format(
        "ip link add {0} numtxqueues {2} numrxqueues {2} type veth peer name {1} numtxqueues {2} numrxqueues {2}\n",
        name, peer_name, node.worker_count);
    script += format_interface_setup(name) + format_interface_setup(peer_name);
    script += fmt::format("ip address add {1}/32 dev {0}\nip neighbour add {2} lladdr {3:02x} dev {0}\n", name,
                          to_string(node.packet_address.address), router, fmt::join(kVethMacAddress, ":"));
  }
  run_network_script(script, work_directory / "network.log");

  for (const NodeConfig& node : config.nodes) {
    for (const pid_t pid : find_napi_threads(get_lab_interface_name(node.id)))
      configure_napi_thread(pid, scenario.traffic.cores);
    const RoleSettings& role = node.role == Role::kFilter ? scenario.cluster.filters : scenario.cluster.trackers;
    const std::vector<pid_t>& pids = napi_pids_[node.id] = find_napi_threads(get_node_interface_name(node.id));
    for (size_t index = 0; index < pids.size(); ++index) {
      configure_napi_thread(pids[index], node.cores.empty() ? std::span(role.cores)
                                                            : std::span(&node.cores[index % node.cores.size()], 1));
    }
  }
}

double VethNetwork::read_receive_cpu_seconds(NodeId node) const {
  double seconds = 0;
  for (const pid_t pid : napi_pids_.at(node)) {
    double nanoseconds = 0;
    if (!(std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> nanoseconds)) {
      throw Error("cannot read the CPU time of NAPI thread {}", pid);
    }
    seconds += nanoseconds / 1e9;
  }
  return seconds;
}

}  // namespace seawall::lab
