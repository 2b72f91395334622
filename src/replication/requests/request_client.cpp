#include "replication/requests/request_client.h"

#include <fmt/format.h>

#include <algorithm>

namespace seawall::replication {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(50);
/// The state remembers an accepted token for longer than this at any possible rate of requests.
constexpr Duration kTokenLifetime = std::chrono::seconds(3);
/// A request fails early when the cluster has had no primary for this long.
constexpr Duration kNoPrimaryTimeout = std::chrono::seconds(3);

/// Returns what the activation of a rule set needs, and the remedy. Only a voter hears every filter.
std::string describe_activation_quorum(const PeerTable& peers) {
  std::vector<std::string> silent_names;
  for (const RosterEntry& node : peers.get_roster().nodes) {
    const bool is_known = peers.is_voter(node.id) || (peers.is_filter(node.id) && peers.is_voter(peers.get_local_id()));
    if (is_known && !peers.is_reachable(node.id)) silent_names.push_back(node.name);
  }
  return fmt::format(
      "it needs two voters, and the third or most filters, to store it; {}check `seawall status` and the nodes' disks",
      silent_names.empty() ? "" : fmt::format("start or reconnect {}, or ", fmt::join(silent_names, ", ")));
}

}  // namespace

RequestClient::RequestClient(Core& core, RuleLibrary& library)
    : environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      outbox_(core.outbox),
      library_(library) {}

void RequestClient::start(Operation operation, Duration timeout, Callback callback, std::optional<RuleSet> rule_set,
                          std::function<bool()> is_cancelled) {
  calls_.push_back({.request = {environment_.draw_token(), std::move(operation)},
                    .deadline = clock_.get_now() + timeout,
                    .callback = std::move(callback),
                    .rule_set = std::move(rule_set),
                    .is_cancelled = std::move(is_cancelled),
                    .stored_rule_version = store_.get_state().stored_rules.version,
                    .send_time = clock_.get_now() - kResendInterval});
}

void RequestClient::complete(uint64_t token, const RequestResult& result) {
  const auto call = std::ranges::find(calls_, token, [](const Call& open) { return open.request.token; });
  if (call == calls_.end()) return;
  const Call completed = std::move(*call);
  calls_.erase(call);
  if (const auto* edit = std::get_if<request::EditRules>(&completed.request.operation)) {
    const auto has_same_edit = [&](const Call& open) { return open.rule_set && open.rule_set->id == edit->id; };
    if (std::ranges::none_of(calls_, has_same_edit)) library_.withdraw_edit(edit->id);
  }
  completed.callback(result);
}

void RequestClient::handle_response(NodeId source, const Response& response) {
  const auto call = std::ranges::find(calls_, response.token, [](const Call& open) { return open.request.token; });
  if (call == calls_.end()) return;
  const View& source_fence = peers_.get_peer(source).summary.fence;
  if (std::holds_alternative<request::Drain>(call->request.operation)) {
    // A later primary may already count on this node, and decides the repeated request.
    if (source_fence >= view_.get_fence()) complete(response.token, response.result);
    return;
  }
  // An earlier copy may have been accepted: in a tail that a recovery can revive, or with a token that is now erased.
  const bool is_uncertain =
      source_fence != call->first_view || clock_.has_elapsed(call->first_send_time, kTokenLifetime);
  if (response.result.outcome != RequestOutcome::kRefused || !is_uncertain)
    return complete(response.token, response.result);
  complete(response.token, {RequestOutcome::kUnavailable,
                            "the request was interrupted and may have taken effect; its retry was refused: " +
                                response.result.message});
}

void RequestClient::send_requests() {
  for (Call& call : calls_) {
    if (call.rule_set) library_.offer(*call.rule_set);
    const std::optional<NodeId> primary = view_.find_primary();
    if (clock_.get_now() >= call.deadline || (!primary && clock_.has_elapsed(call.send_time, kNoPrimaryTimeout))) {
      clock_.wake_at(clock_.get_now());
      return complete(call.request.token, {RequestOutcome::kUnavailable, describe_timeout(call)});
    }
    if (!primary || !clock_.poll_timer(call.send_time, kResendInterval)) continue;
    if (call.is_cancelled && call.is_cancelled()) {
      clock_.wake_at(clock_.get_now());
      return complete(call.request.token, {RequestOutcome::kUnavailable, "the request was cancelled"});
    }
    if (call.first_send_time == kNever) {
      call.first_send_time = clock_.get_now();
      call.first_view = *primary == peers_.get_local_id() ? view_.get_fence() : peers_.get_peer(*primary).summary.fence;
    }
    call.send_time = clock_.get_now();
    outbox_.send(*primary, call.request);
  }
}

std::string RequestClient::describe_timeout(const Call& call) const {
  const ReplicatedState& state = store_.get_state();
  if (call.rule_set && (state.has_accepted(call.request.token) ||
                        (view_.find_primary() && state.stored_rules.version > state.active_rules.version))) {
    const bool is_earlier_set = state.stored_rules.version == call.stored_rule_version;
    return fmt::format("{}rule set {} {} is not active yet: {}",
                       is_earlier_set ? "this change has no result, because " : "", state.stored_rules.version,
                       is_earlier_set ? "from an earlier request" : "was accepted but",
                       describe_activation_quorum(peers_));
  }
  // A new primary accepts no rule set until an activation quorum has followed its view.
  if (call.rule_set && view_.find_primary()) {
    return "the primary has not accepted this change yet, but it may still take effect: " +
           describe_activation_quorum(peers_);
  }
  return "no primary answered: the cluster needs two voting trackers; check `seawall status` and try again";
}

}  // namespace seawall::replication
