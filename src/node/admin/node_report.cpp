#include "node/admin/node_report.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/version.h"
#include "node/build_id.h"
#include "rules/changes/overrides.h"
#include "rules/formats/codec.h"

namespace seawall {
namespace {

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

nlohmann::json find_node_name(const replication::Status& status, std::optional<NodeId> id) {
  const auto found = std::ranges::find(status.nodes, id, &replication::PeerStatus::id);
  return found == status.nodes.end() ? nlohmann::json() : nlohmann::json(found->name);
}

std::string_view get_unready_reason(const NodeReport& report) {
  if (report.health == Health::kReady) return "";
  if (report.has_stalled_worker && !report.replica.is_draining) return replication::kStalledWorkerReason;
  if (!report.output_failure.empty()) return report.output_failure;
  if (report.replica.is_mirror_silent && report.replica.unready_reason.empty()) return replication::kSilentMirrorReason;
  return report.replica.unready_reason;
}

nlohmann::json format_counters(const std::vector<NamedValue>& values) {
  auto counters = nlohmann::json::object();
  for (const NamedValue& value : values) {
    (value.label_name.empty() ? counters[value.name] : counters[value.name][value.label_value]) = value.value;
  }
  return counters;
}

nlohmann::json format_stage_delay_maxima(const replication::StageDelays& delays) {
  auto maxima = nlohmann::json::object();
  for (const auto& [name, stage] : replication::kStageNames) maxima[name] = to_seconds((delays.*stage).max);
  return maxima;
}

/// Maps each other site to its round trip, or to null if this node hears no node there.
nlohmann::json format_site_round_trips(const NodeReport& report) {
  auto round_trips = nlohmann::json::object();
  for (const replication::PeerStatus& peer : report.replica.nodes) {
    if (peer.site.empty() || peer.site == report.node.site) continue;
    nlohmann::json& seconds = round_trips[peer.site];
    if (peer.is_reachable && peer.site_round_trip) seconds = to_seconds(*peer.site_round_trip);
  }
  return round_trips;
}

nlohmann::json format_peers(const replication::Status& status) {
  auto peers = nlohmann::json::array();
  for (const replication::PeerStatus& peer : status.nodes) {
    peers.push_back({{"name", peer.name},
                     {"is_member", peer.is_member},
                     {"is_lost", peer.is_lost},
                     {"is_reachable", peer.is_reachable},
                     {"state", to_string(peer.health)},
                     {"table_version", format_version(peer.version)},
                     {"rule_version", peer.running_rule_version}});
  }
  return peers;
}

}  // namespace

void add_rule_figures(const rules::Spec& spec, NodeReport& report) {
  const auto [shortest, longest] = std::ranges::minmax(spec.timeouts);
  report.shortest_hold_remaining = std::max(report.replica.hold_remaining - (longest - shortest), Duration::zero());
  for (const auto& [name, mode] : rules::kModeNames) {
    const uint64_t prefix_count = std::ranges::count(spec.protected_prefixes, mode, &rules::ProtectedPrefix::mode);
    const uint64_t server_count = std::ranges::count(spec.modes, mode, &rules::ServerMode::mode);
    report.counters.push_back(
        {"protected_prefixes", "Protected prefixes, by mode.", prefix_count, "mode", std::string(name), true});
    report.counters.push_back(
        {"server_modes", "Addresses that have a mode of their own.", server_count, "mode", std::string(name), true});
  }
}

std::vector<NamedValue> list_replica_counters(const replication::Counters& counters) {
  std::vector<NamedValue> values{
      {"changes_applied", "Inserts and refreshes applied to the table.", counters.changes_applied},
      {"batches_applied", "Log batches applied.", counters.batches_applied},
      {"sync_bytes_sent", "Bytes of the live log and its control messages sent.", counters.live_bytes_sent},
      {"sync_bytes_received", "Bytes of the live log and its control messages received.", counters.live_bytes_received},
      {"bulk_bytes_sent", "Bytes of snapshots and rule sets sent.", counters.bulk_bytes_sent},
      {"bulk_bytes_received", "Bytes of snapshots and rule sets received.", counters.bulk_bytes_received},
      {"inserts_submitted", "Confirmed flows submitted to the primary.", counters.inserts_submitted},
      {"inserts_dropped", "Confirmed flows that the primary did not accept in time.", counters.inserts_dropped},
      {"refreshes_reported", "Active sessions reported to the primary.", counters.refreshes_reported},
      {"inserts_sequenced", "Inserts appended to the log as the primary.", counters.inserts_sequenced},
      {"refreshes_sequenced", "Refreshes appended to the log as the primary.", counters.refreshes_sequenced},
      {"views_started", "Changes of the primary.", counters.views_started},
      {"recoveries", "Recovery views.", counters.recoveries},
      {"holds_started", "Holds of expiry.", counters.holds_started},
      {"snapshots_started", "Snapshots requested.", counters.snapshots_started},
      {"snapshots_served", "Snapshots sent.", counters.snapshots_served},
      {"upstream_changes", "Changes of the node that streams the log to this one.", counters.upstream_changes},
      {"divergences", "Times that the table left the winning history.", counters.divergences},
      {"digest_mismatches", "Failed checks of the table's digest.", counters.digest_mismatches},
      {"messages_rejected", "Malformed peer messages.", counters.messages_rejected}};
  for (const auto& [reason, count] : {std::pair{"table_full", counters.refused_table_full},
                                      {"server_quota", counters.refused_server_quota},
                                      {"weak_quota", counters.refused_weak_quota},
                                      {"weak_cap", counters.refused_weak_cap},
                                      {"weak_rate", counters.refused_weak_rate},
                                      {"queue_full", counters.refused_queue_full},
                                      {"paused", counters.refused_paused}}) {
    values.push_back({"inserts_refused", "Inserts refused as the primary.", count, "reason", reason});
  }
  return values;
}

nlohmann::json format_status(const NodeReport& report) {
  const replication::Status& replica = report.replica;
  std::error_code ignored;
  nlohmann::json status{
      {"name", report.node.name},
      {"id", report.node.id},
      {"role", to_string(report.node.role)},
      {"state", to_string(report.health)},
      {"reason", get_unready_reason(report)},
      {"pid", getpid()},
      {"release", get_release_version()},
      {"build", get_build_id()},
      {"binary", std::filesystem::read_symlink("/proc/self/exe", ignored).string()},
      {"uptime_seconds", to_seconds(report.uptime)},
      {"packet_address", to_string(report.node.packet_address)},
      {"table_version", format_version(replica.version)},
      {"table_digest", fmt::format("{:016x}", replica.digest)},
      {"log_index", replica.version.index},
      {"tick", replica.tick.value},
      {"session_count", replica.counts.total},
      {"weak_session_count", replica.counts.weak + replica.counts.mature},
      {"max_sessions", replica.max_sessions},
      {"rule_version", replica.running_rule_version},
      {"cluster_wire_version", replica.cluster_wire_version},
      {"rule_format", rules::kRuleFormatVersion},
      {"active_rule_version", replica.active_rule_version},
      {"stored_rule_version", replica.disk_rule_version},
      {"primary", find_node_name(replica, replica.primary)},
      {"upstream", find_node_name(replica, replica.upstream)},
      {"is_voter", report.node.is_voter},
      {"is_primary", replica.primary == report.node.id},
      {"is_intact", replica.is_intact},
      {"is_verified", replica.is_verified},
      {"is_member", replica.is_member},
      {"is_draining", replica.is_draining},
      {"is_stop_pending", report.is_stop_pending},
      {"is_bypassed", report.is_bypassed},
      {"has_quorum", replica.has_tracker_quorum},
      {"under_pressure", replica.is_under_pressure},
      {"is_holding", replica.hold_remaining > Duration::zero()},
      {"hold_remaining_seconds", to_seconds(replica.hold_remaining)},
      {"shortest_hold_remaining_seconds", to_seconds(report.shortest_hold_remaining)},
      {"lag_seconds", to_seconds(replica.lag)},
      {"session_stage_seconds_max", format_stage_delay_maxima(replica.counters.delays)},
      {"snapshot_fraction", replica.snapshot_fraction ? nlohmann::json(*replica.snapshot_fraction) : nullptr},
      {"router_count", report.router_count},
      {"connected_router_count", report.connected_router_count},
      {"bfd_detection_seconds", to_seconds(replica.routing.detection_time)},
      {"is_mirror_silent", replica.is_mirror_silent},
      {"has_stalled_worker", report.has_stalled_worker},
      {"has_output_failure", !report.output_failure.empty()},
      {"is_bfd_slow", report.is_bfd_slow},
      {"disk_error_age_seconds", report.disk_error_age ? nlohmann::json(to_seconds(*report.disk_error_age)) : nullptr},
      {"recent", format_counters(report.recent_increases)},
      {"peers", format_peers(replica)},
      {"counters", format_counters(report.counters)}};
  if (!report.node.site.empty()) {
    status["site"] = report.node.site;
    status["site_round_trip_seconds"] = format_site_round_trips(report);
  }
  return status;
}

void remove_block_counters(NodeReport& report) {
  std::erase_if(report.counters, [](const NamedValue& counter) {
    return counter.name == "rule_matches" && counter.label_value.starts_with(rules::kBlockNamePrefix);
  });
}

void remove_block_counters(nlohmann::json& status) {
  const nlohmann::json::json_pointer counts("/counters/rule_matches");
  if (!status.contains(counts)) return;
  std::erase_if(status.at(counts).get_ref<nlohmann::json::object_t&>(),
                [](const auto& count) { return count.first.starts_with(rules::kBlockNamePrefix); });
}

}  // namespace seawall
