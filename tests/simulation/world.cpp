#include "tests/simulation/world.h"

#include <xxhash.h>

namespace seawall::simulation {

World::World(const Scenario& scenario, std::string* trace)
    : scenario(scenario),
      network(scenario, Random(~scenario.seed)),
      configured_nodes(scenario.get_nodes()),
      random_(Random(scenario.seed ^ 0x5555'5555'5555'5555).split_stream()),
      trace_(trace) {
  for (size_t id = 0; id < scenario.nodes.size(); ++id) nodes.emplace_back(*this, NodeId(id), split_random());
}

void World::run_step() {
  now_ += 1ms;
  for (Node& node : nodes) node.run_step();
  while (!calls_.empty() && calls_.begin()->first <= now_) calls_.extract(calls_.begin()).mapped()();
  notify_observers(&Observer::on_step);
}

replication::Roster World::make_roster() const {
  replication::Roster roster;
  for_each_index(configured_nodes, [&](size_t id) { roster.nodes.push_back(make_roster_entry(id)); });
  return roster;
}

replication::RosterEntry World::make_roster_entry(size_t id) const {
  return {.id = NodeId(id),
          .kind = scenario.nodes.at(id).kind,
          .name = fmt::format("node-{}", id),
          .descriptor = scenario.site_delays ? fmt::format(R"({{"site":"site-{}"}})", scenario.nodes.at(id).site) : ""};
}

NodeMask World::select_nodes(const std::function<bool(const Node&)>& is_selected) const {
  NodeMask mask;
  for (const Node& node : nodes) mask[node.get_id()] = is_selected(node);
  return mask;
}

Duration World::get_reachable_time(const Node& node, const Node& peer) const {
  if (!node.knows_peer(peer.get_id()) || !peer.knows_peer(node.get_id())) return kForever;
  return std::max(network.get_fault_end(node.get_id(), peer.get_id()), peer.get_stall_end());
}

std::optional<NodeMask> World::find_nodes_of_forced_recovery(const Node& voter, const replication::Event& event) const {
  // A recovery takes up to this long, so a node that was obstructed within it may not have answered.
  constexpr Duration kRecoveryDurationMax = 2s;
  const bool becomes_ready = event.kind == replication::EventKind::kHealthChanged &&
                             static_cast<replication::Health>(event.value) == replication::Health::kReady;
  if (fault_history.forced_recovery_count == 0 || !voter.is_voter() ||
      (event.kind != replication::EventKind::kViewStarted && !becomes_ready)) {
    return std::nullopt;
  }
  return select_nodes([&](const Node& node) {
    return &node == &voter || get_reachable_time(voter, node) < now_ - kRecoveryDurationMax;
  });
}

std::string World::format_cluster() const {
  std::string text;
  for (const Node& node : nodes) {
    if (!node.is_alive()) continue;
    const replication::Status status = node.get_status();
    text += fmt::format(
        "\n    node {}: {} ({}) version={} fence={}.{} primary={} upstream={} verified={:d} intact={:d} member={:d} "
        "current={:d} tick={} hold={} live={} visible={} dirty={} rules={}/{}/{}",
        node.get_id(), to_string(status.health), status.unready_reason, format_version(status.version),
        status.fence.epoch, status.fence.count, status.primary ? *status.primary : -1,
        status.upstream ? *status.upstream : -1, status.is_verified, status.is_intact, status.is_member,
        status.is_current, status.tick - scenario.first_tick, to_milliseconds(status.hold_remaining),
        node.get_sample().live.count(), node.get_sample().visible.count(), status.dirty_count,
        status.stored_rule_version, status.active_rule_version, status.running_rule_version);
  }
  return text;
}

void World::trace_messages() {
  on_message_sent = [this](NodeId source, NodeId target, ByteView message) {
    write_trace(source, "sends kind {} to {}: {} bytes, hash {:016x}", message[1], target, message.size(),
                XXH3_64bits(message.data(), message.size()));
  };
}

void World::add_finding(Finding finding, const std::string& description) {
  findings[finding] = fmt::format("at {} ms: {}", to_milliseconds(now_), description);
  write_trace(-1, "{}: {}", to_string(finding), description);
}

void World::add_trace_line(int node, const std::string& text) {
  *trace_ += fmt::format("{:6} {:>2} {}\n", to_milliseconds(now_), node < 0 ? "-" : std::to_string(node), text);
}

}  // namespace seawall::simulation
