#include "replication/requests/drain.h"

#include "replication/core/fixed_mirrors.h"
#include "replication/requests/roster_changes.h"

namespace seawall::replication {

Drain::Drain(Core& core, RequestClient& client)
    : environment_(core.environment),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      client_(client) {}

void Drain::start(RequestId request, bool is_forced, DrainPurpose purpose) {
  const bool is_stop = purpose != DrainPurpose::kKeepRunning;
  // A node that routers have never used and that has no vote is missed by nobody.
  const bool is_unused = !store_.was_verified() && !view_.can_acknowledge() && !local_.routing.is_bypassed;
  if (is_forced || is_unused || !peers_.is_listed(peers_.get_local_id())) {
    set_stopping(is_stop);
    return begin_draining(request);
  }
  request::Drain operation{peers_.get_local_id(), is_stop};
  if (purpose == DrainPurpose::kRemoval) operation.is_removal = true;
  client_.start(operation, kDrainRequestTimeout,
                [this, request, is_stop, cancel_count = cancel_count_](const RequestResult& result) {
                  if (result.outcome == RequestOutcome::kRefused) set_stopping(false);
                  if (result.outcome != RequestOutcome::kSucceeded) {
                    environment_.complete_request(request, result);
                  } else if (cancel_count != cancel_count_) {
                    environment_.complete_request(request, {RequestOutcome::kRefused, "the drain was cancelled"});
                  } else {
                    set_stopping(is_stop);
                    begin_draining(request);
                  }
                });
}

void Drain::announce_shutdown(RequestId request) {
  const bool may_be_only_filter = peers_.is_filter(peers_.get_local_id()) && !local_.summary.is_draining &&
                                  local_.summary.health == Health::kDegraded && !local_.extra_set_ids.empty();
  if (!may_be_only_filter) return environment_.complete_request(request, {});
  local_.summary.stop_kind = StopKind::kUnplanned;
  outbox_.request_poll();
  announcing_.push_back(request);
  announcement_time_ = clock_.get_now();
}

void Drain::start_shutdown(RequestId request) {
  if (!local_.summary.is_draining) local_.summary.stop_kind = StopKind::kUnplanned;
  set_stopping(true);
  begin_draining(request);
}

void Drain::set_stopping(bool is_stopping) {
  std::optional<StopKind>& kind = local_.summary.stop_kind;
  if (kind != StopKind::kUnplanned) kind = is_stopping ? std::optional(StopKind::kPlanned) : std::nullopt;
}

void Drain::begin_draining(RequestId request) {
  local_.summary.is_draining = true;
  local_.is_standby = false;
  if (!replacements_ && peers_.is_filter(peers_.get_local_id())) {
    replacements_.emplace(clock_, store_, peers_,
                          local_.routing.usable_routers & ~local_.routing.retired_routers.value_or(0));
  }
  outbox_.request_poll();
  starting_.push_back(request);
  start_time_ = clock_.get_now();
}

void Drain::finish(RequestId request) {
  local_.summary.is_draining = true;
  local_.is_standby = false;
  finishing_.push_back(request);
  finish_time_ = clock_.get_now();
  leader_time_ = clock_.get_now();
}

void Drain::cancel() {
  ++cancel_count_;
  local_.summary.is_draining = false;
  local_.summary.stop_kind.reset();
  local_.is_standby = false;
  replacements_.reset();
  finish_time_ = kNever;
  // A request to leave may still be on its way, so this node returns as a new member.
  if (std::exchange(local_.report.requests_leave, false)) local_.summary.incarnation = environment_.draw_token();
  const RequestResult cancelled{RequestOutcome::kRefused, "the drain was cancelled"};
  complete_all(starting_, cancelled);
  complete_all(finishing_, cancelled);
}

bool Drain::have_replacements_failed() const { return replacements_ && replacements_->have_failed(); }

bool Drain::update_standby() {
  local_.is_standby = are_replacements_unknown() && finish_time_ == kNever;
  return local_.is_standby;
}

void Drain::advance_drain(Instant flush_point) {
  if (!announcing_.empty() && clock_.poll_timer(announcement_time_, kPollInterval + kRouterReactionTime))
    complete_all(announcing_, {});
  if (!local_.summary.is_draining) return;
  if (replacements_) replacements_->update_replacements();
  const std::optional<NodeId> primary = view_.find_primary();
  if (!starting_.empty() && (!peers_.is_voter(peers_.get_local_id()) || (primary && primary != peers_.get_local_id()) ||
                             clock_.poll_timer(start_time_, 2 * kLeaderTimeout))) {
    complete_all(starting_, {});
  }
  if (finish_time_ == kNever) return;
  if (flush_point >= finish_time_ && !local_.report.requests_leave) {
    // Every release starts a hold for a lost member, so the process exits as a member.
    if (has_earlier_release(peers_, primary) &&
        find_trackers_without_failover(peers_, local_.routing).test(peers_.get_local_id())) {
      return complete_all(finishing_, {});
    }
    local_.report.requests_leave = true;
    outbox_.request_poll();
  }
  if (view_.find_leader()) leader_time_ = clock_.get_now();
  if (!store_.was_verified() || (local_.report.requests_leave && !local_.is_member())) {
    complete_all(finishing_, {});
  } else if (clock_.has_elapsed(finish_time_, kProgressTimeout) ||
             clock_.has_elapsed(leader_time_, 4 * kLeaderTimeout)) {
    complete_all(finishing_, {RequestOutcome::kUnavailable,
                              "no primary confirmed that this node left; the cluster will treat it as lost"});
  }
}

void Drain::complete_all(std::vector<RequestId>& requests, const RequestResult& result) {
  for (const RequestId request : std::exchange(requests, {})) environment_.complete_request(request, result);
}

}  // namespace seawall::replication
