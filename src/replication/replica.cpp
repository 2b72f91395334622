#include "replication/replica.h"

#include <utility>

#include "replication/catch_up/checkpoint.h"
#include "replication/replica_parts.h"

namespace seawall::replication {
namespace {

using std::chrono::seconds;

constexpr Duration kRequestTimeout = seconds(25);
/// Messages to this node itself are handled within the same call, up to this many times.
constexpr int kLocalRoundCountMax = 3;

RequestClient::Callback make_completion(Environment& environment, RequestId request) {
  return [&environment, request](const RequestResult& result) { environment.complete_request(request, result); };
}

}  // namespace

Replica::Replica(ReplicaOptions options, SessionTable& table, Environment& environment, Instant now)
    : parts_(std::make_unique<Parts>(std::move(options), table, environment, now)) {}

Replica::~Replica() = default;

bool Replica::restore_record(ByteView record) {
  SEAWALL_ASSERT(!parts_->is_started);
  try {
    return parts_->image_reader.restore_record(record);
  } catch (const DecodeError&) {
    return false;
  }
}

void Replica::mark_image_unread() { parts_->core.local.has_unread_image = true; }

void Replica::defer_image(ByteView first_record) {
  SEAWALL_ASSERT(!parts_->is_started);
  try {
    const Message message = decode_message(first_record);
    if (const auto* start = std::get_if<SnapshotStart>(&message)) parts_->deferred_image.defer_read(*start);
  } catch (const DecodeError&) {
    return;
  }
}

bool Replica::take_image_request() {
  if (!parts_->deferred_image.take_read_request()) return false;
  parts_->is_started = false;
  return true;
}

bool Replica::restore_checkpoint(ByteView checkpoint, const ParallelRunner& run_parallel) {
  SEAWALL_ASSERT(!parts_->is_started);
  try {
    return adopt_checkpoint(parts_->core.store, parts_->core.table, checkpoint, run_parallel);
  } catch (const DecodeError&) {
    return false;
  }
}

std::optional<Bytes> Replica::take_checkpoint() {
  return parts_->checkpoint_encoder.encode_if_changed(parts_->snapshot_loader.get_donor().has_value());
}

Instant Replica::on_timer(Instant now) {
  parts_->advance_to(now);
  Core& core = parts_->core;
  for (int round = 0; round < kLocalRoundCountMax; ++round) {
    core.clock.take_wake_time();
    while (const SharedBytes message = core.outbox.take_local_message())
      parts_->receive(core.peers.get_local_id(), *message);
    parts_->advance_protocols();
    if (!core.outbox.has_local_message()) break;
  }
  return core.clock.take_wake_time();
}

void Replica::on_message(NodeId source, Channel channel, ByteView message, Instant now) {
  parts_->advance_to(now);
  Core& core = parts_->core;
  (channel == Channel::kLive ? core.counters.live_bytes_received : core.counters.bulk_bytes_received) += message.size();
  if (source == core.peers.get_local_id() || source >= kNodeCountMax) return;
  parts_->receive(source, message);
}

SharedBytes Replica::encode_removal_notice() const { return parts_->roster_discovery.encode_removal_notice(); }

void Replica::on_disconnected(NodeId peer, Instant now) {
  parts_->advance_to(now);
  if (parts_->core.peers.is_listed(peer)) parts_->core.peers.mark_unreachable(peer);
}

void Replica::on_workers_passed(Instant passed) { parts_->observer.handle_workers_passed(passed); }

void Replica::set_table_writable(bool is_writable) { parts_->snapshot_loader.set_table_writable(is_writable); }

void Replica::set_worker_backlog(bool has_backlog) { parts_->core.local.has_worker_backlog = has_backlog; }

void Replica::set_worker_busy(bool is_busy) { parts_->core.local.has_busy_worker = is_busy; }

void Replica::set_backlog_age(Duration age, Instant now) {
  parts_->advance_to(now);
  parts_->health.handle_backlog_age(age);
}

void Replica::set_worker_stalled(bool is_stalled) { parts_->health.set_worker_stalled(is_stalled); }

void Replica::on_routing_changed(const Routing& routing, Instant now) {
  parts_->advance_to(now);
  parts_->core.peers.set_local_routers(routing.router_ids);
  parts_->health.handle_routing(routing);
}

void Replica::set_last_packet_time(Instant packet_time) { parts_->mirror_monitor.handle_packet_time(packet_time); }

void Replica::set_last_unspread_copy_time(Instant copy_time) {
  parts_->mirror_monitor.handle_unspread_copy_time(copy_time);
}

size_t Replica::submit_inserts(std::span<const SessionEntry> entries, InsertKind kind, Instant now) {
  parts_->advance_to(now);
  if (kind == InsertKind::kConfirmed) parts_->mirror_monitor.handle_confirmed_flows(entries);
  return parts_->inserts.add(entries, kind);
}

void Replica::on_rules_loaded(const RuleSetId& id, std::shared_ptr<const SessionLimits> limits,
                              const std::string& error) {
  parts_->rule_library.handle_loaded(id, std::move(limits), error);
}

void Replica::on_rules_stored(const RuleSetId& id, bool is_durable) {
  parts_->rule_runner.handle_stored(id, is_durable);
}

void Replica::on_rules_activated(const RuleSetId& id) { parts_->rule_runner.handle_activated(id); }

void Replica::on_rules_edited(RuleEditOutcome outcome) {
  if (std::optional<Primary>& role = parts_->primary) role->handle_rules_edited(std::move(outcome));
}

bool Replica::flush_disk_image() { return parts_->image_writer.flush(); }

void Replica::on_image_failed(ImageId image) { parts_->image_writer.handle_failure(image); }

void Replica::push_rules(RequestId request, RulePush push, Instant now, std::function<bool()> is_cancelled) {
  parts_->advance_to(now);
  const RuleSetId id = make_rule_set_id(push.version, *push.content);
  parts_->request_client.start(
      request::PushRules{id, push.expected_version}, kRequestTimeout,
      make_completion(parts_->core.environment, request),
      RuleSet{id, std::move(push.author), push.push_time, std::move(push.content), std::move(push.change_log)},
      std::move(is_cancelled));
}

void Replica::edit_rules(RequestId request, SharedBytes edit, Instant now, std::function<bool()> is_cancelled) {
  parts_->advance_to(now);
  const RuleSetId id = make_rule_set_id(0, *edit);
  parts_->request_client.start(request::EditRules{id}, kRequestTimeout,
                               make_completion(parts_->core.environment, request),
                               RuleSet{.id = id, .content = std::move(edit)}, std::move(is_cancelled));
}

void Replica::put_node(RequestId request, RosterEntry node, Instant now) {
  parts_->advance_to(now);
  parts_->request_client.start(request::PutNode{std::move(node)}, kRequestTimeout,
                               make_completion(parts_->core.environment, request));
}

void Replica::remove_node(RequestId request, NodeId node, Instant now) {
  parts_->advance_to(now);
  parts_->request_client.start(request::RemoveNode{node}, kRequestTimeout,
                               make_completion(parts_->core.environment, request));
}

void Replica::permit_bootstrap(Instant now) {
  parts_->core.local.bootstrap_deadline = std::max(parts_->core.local.bootstrap_deadline, now + kRequestTimeout);
}

void Replica::force_recovery(RequestId request, Instant now) {
  parts_->advance_to(now);
  Core& core = parts_->core;
  if (!core.peers.is_voter(core.peers.get_local_id())) {
    return core.environment.complete_request(
        request, {RequestOutcome::kRefused, "this node is not a voter; send the request to a voting tracker"});
  }
  if (core.view.find_primary() && core.local.summary.is_current && core.store.get_state().awaited_nodes.none()) {
    return core.environment.complete_request(
        request, {RequestOutcome::kRefused, "the cluster has a working primary and needs no recovery"});
  }
  const NodeCounts reachable = core.peers.count_nodes([&](NodeId node) { return core.peers.is_reachable(node); });
  if (core.peers.get_quorums().has_all_voters(reachable) && core.local.assess_reachable_data() == SiteData::kAbsent) {
    return core.environment.complete_request(
        request, {RequestOutcome::kRefused, "no voter has a table to recover; " + std::string(kAbsentDataAdvice)});
  }
  parts_->recovery_requests.push_back(request);
  parts_->recovery_deadline = core.clock.get_now() + kRequestTimeout;
  parts_->view_change_initiator.force_recovery(parts_->recovery_deadline);
}

void Replica::start_drain(RequestId request, bool is_forced, Instant now) {
  parts_->advance_to(now);
  parts_->drain.start(request, is_forced, DrainPurpose::kKeepRunning);
}

void Replica::start_stop(RequestId request, bool is_forced, Instant now) {
  parts_->advance_to(now);
  parts_->drain.start(request, is_forced, DrainPurpose::kStop);
}

void Replica::start_removal(RequestId request, bool is_forced, Instant now) {
  parts_->advance_to(now);
  parts_->drain.start(request, is_forced, DrainPurpose::kRemoval);
}

void Replica::announce_shutdown(RequestId request, Instant now) {
  parts_->advance_to(now);
  parts_->drain.announce_shutdown(request);
}

void Replica::start_shutdown(RequestId request, Instant now) {
  parts_->advance_to(now);
  parts_->drain.start_shutdown(request);
}

void Replica::finish_drain(RequestId request, Instant now) {
  parts_->advance_to(now);
  parts_->drain.finish(request);
}

void Replica::cancel_drain(Instant now) {
  parts_->advance_to(now);
  parts_->drain.cancel();
  parts_->mirror_monitor.reset_backoff();
}

bool Replica::have_replacements_failed() const { return parts_->drain.have_replacements_failed(); }

bool Replica::are_replacements_missing() const { return parts_->drain.are_replacements_missing(); }

bool Replica::are_replacements_unknown() const { return parts_->drain.are_replacements_unknown(); }

bool Replica::update_standby() { return parts_->drain.update_standby(); }

bool Replica::is_current() const { return parts_->core.local.summary.is_current; }

const Roster& Replica::get_roster() const { return parts_->core.peers.get_roster(); }

}  // namespace seawall::replication
