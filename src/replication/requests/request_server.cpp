#include "replication/requests/request_server.h"

#include <algorithm>

#include "replication/requests/roster_changes.h"

namespace seawall::replication {
namespace {

constexpr Duration kAbandonedJobTimeout = std::chrono::milliseconds(500);
constexpr Duration kResultRetention = std::chrono::seconds(5);
/// A node has given up its request to drain by then, even if its clock rate is 90% and ours is 200%.
constexpr Duration kGrantTimeout = kDrainRequestTimeout * 9 / 4;

}  // namespace

RequestServer::RequestServer(Core& core, RuleCoordinator& rules)
    : clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      outbox_(core.outbox),
      rules_(rules) {}

void RequestServer::handle_request(NodeId source, const Request& request) {
  const auto job = std::ranges::find(jobs_, request.token, [](const Job& known) { return known.request.token; });
  if (job == jobs_.end()) return jobs_.push_back({source, request, clock_.get_now(), clock_.get_now()});
  // A node that the grant counted on may have failed meanwhile, so a delayed repetition is decided again.
  if (std::holds_alternative<request::Drain>(request.operation) && job->result &&
      job->result->outcome == RequestOutcome::kSucceeded && clock_.has_elapsed(job->activity_time, kPeerTimeout)) {
    job->result.reset();
  }
  job->activity_time = clock_.get_now();
  if (job->result) outbox_.send(source, Response{request.token, *job->result});
}

void RequestServer::decide(std::vector<Record>& records) {
  std::erase_if(jobs_, [this](const Job& job) {
    return clock_.has_elapsed(job.activity_time, job.result ? kResultRetention : kAbandonedJobTimeout);
  });
  std::erase_if(grants_, [this](const auto& item) { return has_grant_ended(item.first, item.second); });
  for (Job& job : jobs_) {
    if (job.result) continue;
    job.result = evaluate(job, records);
    if (!job.result) continue;
    job.activity_time = clock_.get_now();
    outbox_.send(job.source, Response{job.request.token, *job.result});
  }
}

std::optional<RequestResult> RequestServer::evaluate(Job& job, std::vector<Record>& records) {
  const auto& [token, operation] = job.request;
  const bool changes_rules =
      std::holds_alternative<request::PushRules>(operation) || std::holds_alternative<request::EditRules>(operation);
  // A missing node may hold another content under the next version number.
  if (changes_rules && view_.find_missing_nodes().any()) return defer_rule_change(job);
  if (const auto* push = std::get_if<request::PushRules>(&operation)) {
    return rules_.evaluate_push(job.source, token, *push, job.push_progress, records);
  }
  if (const auto* edit = std::get_if<request::EditRules>(&operation))
    return rules_.evaluate_edit(job.source, token, *edit);
  if (std::holds_alternative<request::Drain>(operation)) return evaluate_drain(job);
  if (const auto* abandon = std::get_if<request::AbandonNodes>(&operation)) {
    return evaluate_abandonment(job, abandon->nodes, records);
  }
  if (store_.get_state().has_accepted(token)) return RequestResult{};
  if (!records.empty()) return std::nullopt;
  Roster roster = store_.get_state().roster;
  const auto* put = std::get_if<request::PutNode>(&operation);
  std::optional<std::string> refusal =
      put != nullptr
          ? put_in_roster(peers_, job.source, put->node, find_stopping_nodes(), roster)
          : remove_from_roster(peers_, std::get<request::RemoveNode>(operation).node, find_stopping_nodes(), roster);
  if (refusal) return RequestResult{RequestOutcome::kRefused, std::move(*refusal)};
  records.emplace_back(record::SetRoster{std::move(roster), token});
  return std::nullopt;
}

std::optional<RequestResult> RequestServer::evaluate_drain(const Job& job) {
  const NodeSet stopping_nodes = find_stopping_nodes();
  const auto& drain = std::get<request::Drain>(job.request.operation);
  const bool is_stop = drain.is_stop.value_or(false);
  DrainPurpose purpose = is_stop ? DrainPurpose::kStop : DrainPurpose::kKeepRunning;
  if (drain.is_removal.value_or(false)) purpose = DrainPurpose::kRemoval;
  const std::optional<StopRefusal> refusal = check_drain(peers_, job.source, purpose, stopping_nodes);
  const bool must_wait = refusal || has_only_new_replacements(peers_, job.source, stopping_nodes);
  if (must_wait && !clock_.poll_timer(job.start_time, kReplacementTimeout)) return std::nullopt;
  if (refusal) return RequestResult{RequestOutcome::kRefused, refusal->message};
  Grant& grant = grants_[job.source];
  grant = {peers_.get_peer(job.source).summary.incarnation, is_stop || grant.is_stop, clock_.get_now()};
  return RequestResult{};
}

bool RequestServer::has_grant_ended(NodeId node, const Grant& grant) const {
  const Peer& peer = peers_.get_peer(node);
  if (peer.summary.incarnation != grant.incarnation) return true;
  const bool is_reported = grant.is_stop ? peer.summary.stop_kind.has_value() : peer.summary.is_draining;
  // The first polls after a stall are old ones, so only a period without silence counts.
  return peer.report_time > std::max(grant.time, peer.polling_since) + (is_reported ? Duration{} : kGrantTimeout);
}

std::optional<RequestResult> RequestServer::evaluate_abandonment(const Job& job, const NodeSet& nodes,
                                                                 std::vector<Record>& records) {
  const NodeSet awaited_nodes = nodes & store_.get_state().awaited_nodes;
  const NodeSet missing_nodes = view_.find_missing_nodes();
  const bool has_stalled = clock_.poll_timer(job.start_time, kStallTimeout);
  const size_t record_count = records.size();
  for (const RosterEntry& node : store_.get_state().roster.nodes) {
    if (!awaited_nodes.test(node.id)) continue;
    // A node that has delivered its sessions is still awaited if it holds a rule set that too few others can store.
    const Summary& summary = peers_.get_peer(node.id).summary;
    const bool has_resubmitted = summary.applied.view == view_.get_fence() && !summary.has_extra_sessions;
    if (missing_nodes.test(node.id) || (has_stalled && has_resubmitted))
      records.emplace_back(record::Resubmitted{node.id});
  }
  const bool is_finished = records.size() == record_count && (awaited_nodes.none() || has_stalled);
  return is_finished ? std::optional(RequestResult{}) : std::nullopt;
}

std::optional<RequestResult> RequestServer::defer_rule_change(const Job& job) {
  if (!clock_.poll_timer(job.start_time, kProgressTimeout)) return std::nullopt;
  return RequestResult{RequestOutcome::kUnavailable,
                       "the rules are frozen while a recovery waits for the nodes that `seawall status` names; start "
                       "them, or run `seawall cluster recover`"};
}

NodeSet RequestServer::find_stopping_nodes() const {
  NodeSet nodes;
  // A node that follows this view takes no grant of an earlier one. Any other node may have got one since its summary.
  for (const RosterEntry& node : peers_.get_roster().nodes)
    nodes.set(node.id, peers_.get_peer(node.id).summary.fence < view_.get_fence());
  for (const auto& [node, grant] : grants_) nodes.set(node);
  return nodes;
}

}  // namespace seawall::replication
