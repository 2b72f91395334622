#include "replication/replica_parts.h"

#include <fmt/format.h>

namespace seawall::replication {
namespace {

template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace

void Replica::Parts::advance_to(Instant now) {
  core.clock.advance_to(now);
  if (std::exchange(is_started, true)) return;
  image_reader.finish_image();
  if (core.store.has_version()) core.view.update_roster();
  view_change_responder.update_intact_state();
}

Primary* Replica::Parts::find_primary_role() {
  const bool may_lead = core.store.is_intact() && !core.local.lacks_capacity();
  if (core.view.is_primary() && !(may_lead && core.view.can_acknowledge())) core.view.stop_leading();
  if (!core.view.is_primary()) primary.reset();
  return primary ? &*primary : nullptr;
}

void Replica::Parts::receive(NodeId source, ByteView encoded) {
  try {
    dispatch(source, decode_message(encoded), encoded);
  } catch (const DecodeError& error) {
    ++core.counters.messages_rejected;
    if (core.clock.is_recent(rejection_time_, kStallTimeout)) return;
    rejection_time_ = core.clock.get_now();
    core.environment.report_event(
        {EventKind::kMessageRejected, source, 0,
         fmt::format("ignored a message from {}: {}", core.peers.get_roster().get_name(source), error.what())});
  }
  // The next message may ask for this node's summary, which must already reflect this one.
  view_change_responder.update_intact_state();
  observer.follow_store();
}

void Replica::Parts::dispatch(NodeId source, const Message& message, ByteView encoded) {
  if (!core.peers.is_listed(source)) {
    // Only the image shows whether that node's roster is newer.
    if (core.local.image_deferral == ImageDeferral::kNone) roster_discovery.handle_unlisted_message(source, message);
    return;
  }
  const bool extends_log = std::holds_alternative<Batch>(message) || std::holds_alternative<Prepare>(message);
  if (extends_log && core.local.lacks_capacity()) return;
  const auto as_primary = [this](const auto& action) {
    if (Primary* role = find_primary_role()) action(*role);
  };
  std::visit(
      Overloaded{
          [&](const Poll& poll) {
            as_primary([&](Primary& role) { role.commit(poll.summary.applied); });
            poller.handle_poll(source, poll);
          },
          [&](const Reply& reply) { handle_reply(source, reply); },
          [&](const Batch& batch) { subscriber.handle_batch(source, batch, encoded); },
          [&](const Prepare& prepare) { subscriber.handle_prepare(source, prepare); },
          [&](const Acknowledge& acknowledge) { as_primary([&](Primary& role) { role.commit(acknowledge.applied); }); },
          [&](const Submit& submit) { as_primary([&](Primary& role) { role.handle_submit(source, submit); }); },
          [&](const SubmitResult& result) {
            observer.handle_result(result);
            inserts.handle_result(result);
          },
          [&](const PreVote& pre_vote) { view_change_responder.handle_pre_vote(source, pre_vote); },
          [&](const PreVoteAnswer& answer) { view_change_initiator.handle_pre_vote_answer(source, answer); },
          [&](const Fence& fence) { view_change_responder.handle_fence(source, fence); },
          [&](const FenceAnswer& answer) { view_change_initiator.handle_fence_answer(source, answer); },
          [&](const HandOver& hand_over) {
            view_change_responder.handle_hand_over(hand_over);
            view_change_initiator.handle_hand_over(hand_over);
          },
          [&](const SnapshotRequest& request) { snapshot_donor.handle_request(source, request); },
          [&](const SnapshotStart& start) { snapshot_loader.handle_start(source, start); },
          [&](const SnapshotPart& part) { snapshot_loader.handle_part(source, part); },
          [&](const SnapshotEnd&) { throw DecodeError("SnapshotEnd occurs only in disk images"); },
          [&](const ExtraSessionRequest& request) { extra_sessions.handle_request(source, request); },
          [&](const ExtraSessionPart& part) { extra_sessions.handle_part(source, part); },
          [&](const RuleChunkRequest& request) { rule_library.handle_request(source, request); },
          [&](const RuleChunk& chunk) { rule_library.handle_chunk(chunk); },
          [&](const Request& request) { as_primary([&](Primary& role) { role.handle_request(source, request); }); },
          [&](const Response& response) { request_client.handle_response(source, response); },
          [&](const RemovalNotice& notice) { core.view.handle_removal(notice.version); },
          [&](const RosterRequest&) { roster_discovery.handle_request(source); },
          [&](const RosterResponse&) {},  // An earlier response has already listed `source`.
      },
      message);
}

void Replica::Parts::handle_reply(NodeId source, const Reply& reply) {
  if (!poller.handle_reply(source, reply)) return;
  health.handle_reply(source, reply);
  core.store.learn_last_insert(reply.summary);
  subscriber.handle_reply(source, reply);
  snapshot_loader.handle_reply(source, reply);
}

// Each step is level-triggered: it compares the state with what it should be, so a lost message needs no separate
// repair path. A step follows those whose results it reads, so that a change takes effect within one call:
// 1. the table, the roster and the view, which every later step reads;
// 2. the rules and the extra sessions, then health, which needs both and decides whether dirty bits may be cleared;
// 3. submissions and requests, then the primary's decisions on them;
// 4. the streams and polls, which publish all of the above;
// 5. bulk transfers and the disk, last so that they never delay a poll.
void Replica::Parts::advance_protocols() {
  stream_server.send_streams();  // What has just arrived travels on before any background work.
  scanner.scan_table(primary && primary->has_backlog());
  snapshot_loader.request_snapshot_parts();
  deferred_image.update_deferral();
  core.view.update_roster();
  roster_discovery.update_unlisted_nodes();
  view_change_responder.update_intact_state();
  find_primary_role();
  if (const std::optional<ViewPlan> plan = view_change_initiator.advance_view_change())
    primary.emplace(core, rule_library, *plan);
  subscriber.update_subscription();
  rule_runner.update_rules();
  extra_sessions.update_transfers();
  health.update_health();
  observer.collect_refreshes(health.get_ready_since());
  inserts.submit_inserts();
  request_client.send_requests();
  if (Primary* role = find_primary_role()) role->advance_log(rule_runner.find_active_limits());
  core.local.summary.accepts_inserts = primary && primary->accepts_inserts();
  drain.advance_drain(observer.get_flush_point());
  stream_server.send_streams();
  poller.send_polls();
  snapshot_donor.send_snapshots();
  extra_sessions.request_parts();
  image_writer.write_image();
  rule_library.update_transfers();
  update_pressure();
  diagnosis.report_lasting_wait();
  complete_recovery_requests();
}

void Replica::Parts::update_pressure() {
  const bool is_refusing = primary && core.clock.is_recent(primary->get_refusal_time(), kMemberLease);
  core.local.summary.is_under_pressure = is_refusing || core.clock.is_recent(inserts.get_backlog_time(), kMemberLease);
  if (std::exchange(is_under_pressure, core.local.summary.is_under_pressure) == core.local.summary.is_under_pressure)
    return;
  const char* cause = is_refusing ? "a limit is refusing new sessions" : "new sessions wait for the primary";
  core.environment.report_event({is_under_pressure ? EventKind::kPressureStarted : EventKind::kPressureEnded,
                                 core.peers.get_local_id(), 0,
                                 is_under_pressure ? cause : "new sessions are neither refused nor delayed"});
}

void Replica::Parts::complete_recovery_requests() {
  if (recovery_requests.empty()) return;
  const bool has_recovered = core.view.find_primary() && core.local.summary.is_current;
  if (!has_recovered && core.clock.get_now() < recovery_deadline) return;
  const RequestResult failure{RequestOutcome::kUnavailable,
                              "no recovery view started: it needs two running voters, of which one has its data; "
                              "see `seawall status`"};
  view_change_initiator.force_recovery(kNever);
  const bool awaits_operator = has_recovered && core.store.get_state().awaited_nodes.any();
  for (const RequestId request : std::exchange(recovery_requests, {})) {
    const auto complete = [this, request](const RequestResult& result) {
      core.environment.complete_request(request, result);
    };
    if (awaits_operator) {
      request_client.start(request::AbandonNodes{core.store.get_state().awaited_nodes}, kProgressTimeout, complete);
    } else {
      complete(has_recovered ? RequestResult{} : failure);
    }
  }
}

}  // namespace seawall::replication
