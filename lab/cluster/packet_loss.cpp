#include "lab/cluster/packet_loss.h"

#include <fmt/format.h>

#include <atomic>
#include <cmath>
#include <set>

#include "lab/cluster/network_namespace.h"

namespace seawall::lab {
namespace {

constexpr double kRandomNumberCount = 1'000'000;

std::set<unsigned> list_ports(const ClusterConfig& config, LossScope scope) {
  std::set<unsigned> ports;
  if (scope == LossScope::kRouterLink) ports.insert(config.next_hop.port);
  for (const NodeConfig& node : config.nodes) {
    if (scope == LossScope::kRouterLink) {
      ports.insert({node.packet_address.port, node.bfd_ready_address.port, node.bfd_usable_address.port,
                    config.routers.front().bfd_address.port});
      continue;
    }
    ports.insert(node.peer_address.port);
    for (unsigned worker = 0; node.role == Role::kTracker && worker < node.worker_count; ++worker) {
      ports.insert(node.summary_address.port + worker);
    }
  }
  return ports;
}

std::string allocate_table_name() {
  static std::atomic<unsigned> table_count = 0;
  return fmt::format("loss{}", ++table_count);
}

}  // namespace

void PacketLoss::prepare_loopback(const std::filesystem::path& work_directory) {
  run_network_script("ip link set lo mtu 1500\nethtool -K lo tso off", work_directory / "network.log");
}

PacketLoss::PacketLoss(const ClusterConfig& config, LossScope scope, double loss_fraction,
                       const std::filesystem::path& work_directory)
    : table_name_(allocate_table_name()), log_path_(work_directory / (table_name_ + ".log")) {
  // The input hook, because a drop at the output hook is an error that the sender sees.
  run_nftables(fmt::format(R"(table ip {} {{
  set ports {{ type inet_service; elements = {{ {} }}; }}
  set protocols {{ type inet_proto; flags timeout; }}
  chain lose {{ numgen random mod {:.0f} <= {:.0f} counter drop; }}
  chain input {{
    type filter hook input priority 0
    meta l4proto @protocols th dport @ports goto lose
    meta l4proto @protocols tcp sport @ports goto lose
  }}
}})",
                           table_name_, fmt::join(list_ports(config, scope), ", "), kRandomNumberCount,
                           std::round(loss_fraction * kRandomNumberCount) - 1));
}

PacketLoss::~PacketLoss() {
  try {
    run_nftables("delete table ip " + table_name_);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the table drops nothing after its timeout.
  }
}

void PacketLoss::start_dropping(Duration duration) const {
  const auto milliseconds = std::max<int64_t>(duration / std::chrono::milliseconds(1), 1);
  run_nftables(fmt::format("add element ip {0} protocols {{ tcp timeout {1}ms, udp timeout {1}ms }}", table_name_,
                           milliseconds));
}

bool PacketLoss::has_dropped_packets() const {
  return run_nftables(fmt::format("list chain ip {} lose", table_name_)).find("packets 0 ") == std::string::npos;
}

std::string PacketLoss::run_nftables(const std::string& commands) const {
  return run_network_script(fmt::format("exec nft '{}'", commands), log_path_);
}

}  // namespace seawall::lab
