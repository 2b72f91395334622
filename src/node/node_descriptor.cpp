#include "node/node_descriptor.h"

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace seawall {
namespace {

constexpr auto kAddressFields = std::to_array<std::pair<const char*, Endpoint NodeConfig::*>>({
    {"packet_address", &NodeConfig::packet_address},
    {"peer_address", &NodeConfig::peer_address},
    {"admin_address", &NodeConfig::admin_address},
    {"monitor_address", &NodeConfig::monitor_address},
    {"bfd_ready_address", &NodeConfig::bfd_ready_address},
    {"bfd_usable_address", &NodeConfig::bfd_usable_address},
    {"summary_address", &NodeConfig::summary_address},
});

bool has_field(const NodeConfig& node, Endpoint NodeConfig::* member) {
  return member != &NodeConfig::summary_address || node.role == Role::kTracker;
}

uint64_t decode_integer(const nlohmann::json& encoded, const char* name, uint64_t minimum, uint64_t maximum) {
  const nlohmann::json& value = encoded.at(name);
  if (!value.is_number_integer() || value < minimum || value > maximum) {
    throw Error("`{}` is {}; expected an integer from {} to {}", name, value.dump(), minimum, maximum);
  }
  return value;
}

}  // namespace

nlohmann::json encode_node(const NodeConfig& node) {
  nlohmann::json encoded{{"id", node.id},
                         {"name", node.name},
                         {"role", to_string(node.role)},
                         {"is_voter", node.is_voter},
                         {"worker_count", std::min(node.worker_count, ClusterConfig::kNarrowWorkerCountMax)}};
  // Commit 6a3d1eb ignores this key, but could not start with a roster that has a higher worker_count.
  if (node.worker_count > ClusterConfig::kNarrowWorkerCountMax) encoded["wide_worker_count"] = node.worker_count;
  for (const auto& [name, member] : kAddressFields) {
    if (has_field(node, member)) encoded[name] = to_string(node.*member);
  }
  if (!node.site.empty()) encoded["site"] = node.site;
  return encoded;
}

NodeConfig decode_node(const nlohmann::json& encoded) {
  try {
    NodeConfig node;
    node.id = decode_integer(encoded, "id", 0, kNodeCountMax - 1);
    node.name = parse_node_name(encoded.at("name").get<std::string>());
    node.role = parse_enum(encoded.at("role").get<std::string>(), kRoleNames);
    node.is_voter = encoded.at("is_voter");
    const char* worker_count_key = encoded.contains("wide_worker_count") ? "wide_worker_count" : "worker_count";
    node.worker_count = decode_integer(encoded, worker_count_key, 1, ClusterConfig::kWorkerCountMax);
    for (const auto& [name, member] : kAddressFields) {
      if (has_field(node, member)) node.*member = parse_endpoint(encoded.at(name).get<std::string>());
    }
    if (encoded.contains("site")) node.site = parse_site_name(encoded.at("site").get<std::string>());
    return node;
  } catch (const nlohmann::json::exception& error) {
    throw Error("invalid node description: {}", error.what());
  }
}

replication::RosterEntry make_roster_entry(const NodeConfig& node) {
  using replication::NodeKind;
  const NodeKind tracker_kind = node.is_voter ? NodeKind::kVoter : NodeKind::kNonVotingTracker;
  return {.id = node.id,
          .kind = node.role == Role::kFilter ? NodeKind::kFilter : tracker_kind,
          .name = node.name,
          .descriptor = encode_node(node).dump()};
}

replication::Roster make_roster(const ClusterConfig& cluster) {
  replication::Roster roster;
  for (const NodeConfig& node : cluster.nodes) roster.nodes.push_back(make_roster_entry(node));
  std::ranges::sort(roster.nodes, {}, &replication::RosterEntry::id);
  return roster;
}

std::vector<NodeConfig> decode_roster(const replication::Roster& roster) {
  std::vector<NodeConfig> nodes;
  nodes.reserve(roster.nodes.size());
  for (const auto& entry : roster.nodes) nodes.push_back(decode_node(nlohmann::json::parse(entry.descriptor)));
  return nodes;
}

}  // namespace seawall
