#include "replication/catch_up/subscriber.h"

#include "session/entry_codec.h"

namespace seawall::replication {

Subscriber::Subscriber(Core& core, SnapshotLoader& loader)
    : table_(core.table),
      environment_(core.environment),
      counters_(core.counters),
      clock_(core.clock),
      store_(core.store),
      peers_(core.peers),
      view_(core.view),
      local_(core.local),
      outbox_(core.outbox),
      loader_(loader),
      selector_(core) {}

void Subscriber::handle_batch(NodeId source, const Batch& batch, ByteView message) {
  selector_.record_batch(source);
  // A diverged filter may be the last one in use, and an awaited node may be the last holder.
  const bool precedes_snapshot =
      !store_.is_verified() && store_.was_verified() && batch.version > store_.get_verified_version();
  const bool is_from_awaited_node = store_.get_state().awaited_nodes.test(source) && store_.is_verified() &&
                                    batch.version.view < store_.get_applied().view &&
                                    !store_.has_applied(batch.version);
  if ((precedes_snapshot || is_from_awaited_node) && batch.previous != store_.get_applied()) keep_sessions(batch);
  if (view_.is_primary()) return;
  // The primary needs this voter on its own branch. A node that has not applied its view may be on an abandoned one.
  const std::optional<NodeId> primary = view_.find_primary();
  if (primary && source != primary && peers_.is_voter(peers_.get_local_id()) &&
      std::max(batch.version.view, peers_.get_peer(source).summary.applied.view) < view_.get_fence()) {
    return;
  }
  // A conflicting tail outranks the batch's own view, but not a later view that has kept the batch.
  if (batch.previous == store_.get_applied() && !store_.has_stored(batch.version) &&
      peers_.get_peer(source).summary.applied.view > store_.get_stored().view) {
    store_.truncate_tail(batch.previous.index);
  }
  store_.apply_committed(batch, message, local_.get_dirty_bit_policy());
}

/// Keeps the sessions of a committed batch that cannot be applied, so that they are forwarded and resubmitted.
void Subscriber::keep_sessions(const Batch& batch) {
  std::vector<SessionEntry> entries;
  const ExpiryClock& clock = store_.get_state().clock;
  decode_entries(batch.entries, clock.tick, entries);
  if (store_.get_phase() == Store::Phase::kEmpty) {
    // Only the snapshot's clock can tell whether they have expired. A dirty entry would be resubmitted regardless.
    for (const SessionEntry& entry : entries) table_.add_unconfirmed(entry);
    return;
  }
  if (store_.has_applied(batch.version)) return store_.merge_early(batch.entries);
  for (const SessionEntry& entry : entries) table_.mark_dirty(entry);
}

void Subscriber::handle_prepare(NodeId source, const Prepare& prepare) {
  if (prepare.view != view_.get_fence() || view_.is_leader() || !view_.can_acknowledge() || !store_.has_version()) {
    return;
  }
  const Batch batch = decode_batch(prepare.batch_message);
  if (batch.version.view > prepare.view || !store_.store_uncommitted(batch, copy_bytes(prepare.batch_message))) return;
  if (const auto stream = streams_.find(source); stream != streams_.end()) {
    stream->second.prepared_index = batch.version.index;
  }
  // Two voters now have a batch of the current view, which commits it and all before it.
  if (batch.version.view != prepare.view) return;
  store_.commit_through(batch.version.index, local_.get_dirty_bit_policy());
  if (!store_.has_version()) return;
  store_.mark_verified();
  store_.mark_intact();
  unacknowledged_primary_ = source;
}

/// A recovery without this node may lack its newest sessions. Those must not wait until it has loaded a snapshot.
void Subscriber::send_abandoned_inserts(NodeId target, const Summary& summary) {
  if (summary.applied.view.epoch <= store_.get_applied().view.epoch || !summary.is_current || !store_.is_verified() ||
      !summary.last_insert || *summary.last_insert >= store_.get_last_insert()) {
    return;
  }
  // One receiver is enough, because it resubmits them.
  if (clock_.is_recent(abandoned_send_time_, kResponseTimeout)) return;
  abandoned_send_time_ = clock_.get_now();
  for (const LogEntry* entry : store_.list_last_inserts(*summary.last_insert, kMessageSizeMax)) {
    outbox_.send_encoded(target, Channel::kLive, entry->message);
  }
}

void Subscriber::handle_reply(NodeId source, const Reply& reply) {
  send_abandoned_inserts(source, reply.summary);
  const auto stream = streams_.find(source);
  if (stream == streams_.end() || !reply.stream || reply.stream->subscription.nonce != stream->second.nonce) return;
  const Version& applied = store_.get_applied();
  if (reply.stream->needs_snapshot) {
    if (reply.stream->subscription.from != applied) return restart_stream(source);
    if (try_voters_first(source)) return;
    // A transfer that has begun is useless without the stream that accompanies it, from its donor or a substitute.
    if (!loader_.get_donor() || loader_.get_fraction()) start_snapshot(source);
  } else if (reply.stream->sent_index > std::max(applied.index, stream->second.prepared_index)) {
    selector_.record_gap(source);
    restart_stream(source);
  }
}

/// A voter keeps more of the log than a filter, so it may still have the position that the filter `source` lacks.
/// An intact voter tries that after any node without a vote, because a snapshot below its tail ends its intactness.
bool Subscriber::try_voters_first(NodeId source) {
  const bool prefers_voter = peers_.is_filter(peers_.get_local_id())
                                 ? peers_.is_filter(source)
                                 : store_.is_intact() && !peers_.is_voter(source) && !pinned_source_;
  if (!prefers_voter || loader_.get_donor()) return false;
  const Version& applied = store_.get_applied();
  if (std::exchange(refused_version_, applied) != applied) refusal_time_ = clock_.get_now();
  const bool is_recent = clock_.is_recent(refusal_time_, kPeerTimeout);
  // A filter leaves a slow voter for a faster node before that voter's refusal arrives, so it must not wait for one.
  if (!is_recent && peers_.is_filter(peers_.get_local_id())) return false;
  return selector_.try_switch_to_voter() || is_recent;
}

void Subscriber::start_snapshot(std::optional<NodeId> suggested_donor) {
  if (pinned_source_) return loader_.start(*pinned_source_, true);
  std::optional<NodeId> donor = selector_.select_donor(loader_.get_failed_donor());
  const bool is_ahead = donor && peers_.get_peer(*donor).summary.applied >= store_.get_merged();
  if (!is_ahead && suggested_donor) donor = suggested_donor;
  if (const std::optional<NodeId> primary = view_.find_primary()) {
    // Until the primary's view has a commit, a node with a higher version may be on a branch that this view abandons.
    const bool has_view_started = peers_.get_peer(*primary).summary.applied.view >= view_.get_fence();
    // Two nodes could otherwise pass a wrong table back and forth.
    const bool has_repeated_mismatch = counters_.digest_mismatches > 1;
    if (!has_view_started || has_repeated_mismatch || (!is_ahead && !suggested_donor)) donor = primary;
  }
  if (!donor) return;
  if (clock_.has_elapsed(std::exchange(donor_choice_time_, clock_.get_now()), kStallTimeout)) {
    first_donor_choice_time_ = clock_.get_now();
  }
  if (!selector_.must_await_local_donor(*donor, first_donor_choice_time_)) loader_.start(*donor, false);
}

/// Sends the committed batches that `target` lacks. It can then confirm this node's table, and streams them to others.
void Subscriber::send_retained_batches(NodeId target) {
  const Summary& summary = peers_.get_peer(target).summary;
  if (summary.leadership != Leadership::kNone || clock_.is_recent(retained_send_time_, kPeerTimeout)) return;
  retained_send_time_ = clock_.get_now();
  send_missing_batches(target);
}

void Subscriber::send_missing_batches(NodeId target) {
  for (uint64_t index = peers_.get_peer(target).summary.applied.index + 1;
       environment_.get_queued_bytes(target, Channel::kLive) < kMessageSizeMax / 4; ++index) {
    const LogEntry* entry = store_.get_log().find_applied(index);
    if (entry == nullptr) break;
    outbox_.send_encoded(target, Channel::kLive, entry->message);
  }
}

/// A primary's last batches may reach only one backup, whose replies name them. The other backup's site would lose its
/// leases in the round trip that a subscription takes.
void Subscriber::forward_last_batches() {
  if (!peers_.get_sites().has_several_sites() || !peers_.is_voter(peers_.get_local_id()) || !store_.is_intact()) return;
  const std::optional<NodeId> primary = view_.find_primary();
  if (primary && !selector_.is_overdue(peers_.get_peer(*primary).summary_time)) return;
  if (std::exchange(forwarded_version_, store_.get_applied()) == store_.get_applied()) return;
  if (clock_.is_recent(std::exchange(forward_time_, clock_.get_now()), kPeerTimeout)) return;
  for (const NodeId voter : peers_.get_voters()) {
    const Summary& summary = peers_.get_peer(voter).summary;
    if (voter != peers_.get_local_id() && voter != primary && peers_.is_reachable(voter) && summary.is_current &&
        store_.has_applied(summary.applied)) {
      send_missing_batches(voter);
    }
  }
}

/// No node can confirm a restored table that is ahead of all, and none subscribes to it. If the retained log is too
/// short to bring a donor up to it, a snapshot keeps the newer sessions as extra ones. A voter waits instead, so that a
/// recovery can adopt its version.
void Subscriber::reload_if_ahead() {
  const bool is_waiting = store_.get_phase() == Store::Phase::kRestored && !peers_.is_voter(peers_.get_local_id()) &&
                          !loader_.get_donor() && !view_.find_leader();
  const std::optional<NodeId> donor = is_waiting ? selector_.select_donor(loader_.get_failed_donor()) : std::nullopt;
  const auto is_behind = [this](const Summary& summary) {
    return summary.is_survivor() && summary.applied < store_.get_applied() && store_.has_applied(summary.applied);
  };
  if (!donor || !is_behind(peers_.get_peer(*donor).summary)) {
    ahead_since_ = kNever;
    return;
  }
  if (ahead_since_ == kNever) ahead_since_ = clock_.get_now();
  if (clock_.poll_timer(ahead_since_, kPeerTimeout)) send_retained_batches(*donor);
  if (clock_.poll_timer(ahead_since_, kStallTimeout)) loader_.start(*donor, /*donor_wins=*/true);
}

/// A filter that serves during a load needs new sessions within 250 ms, which is less than any timeout of the transfer.
std::optional<NodeId> Subscriber::find_substitute_upstream() const {
  if (!peers_.is_filter(peers_.get_local_id()) || local_.summary.health == Health::kDown || !loader_.get_fraction()) {
    return std::nullopt;
  }
  const auto is_current = [this](NodeId node) {
    return peers_.can_fetch_from(node) && peers_.get_peer(node).summary.is_current;
  };
  if (is_current(*loader_.get_donor())) return std::nullopt;
  const std::optional<NodeId> substitute = selector_.select_donor(loader_.get_donor());
  return substitute && is_current(*substitute) ? substitute : std::nullopt;
}

void Subscriber::update_subscription() {
  if (const auto primary = std::exchange(unacknowledged_primary_, std::nullopt)) {
    outbox_.send(*primary, Acknowledge{store_.get_applied()});
  }
  if (view_.is_primary()) {
    loader_.abort();
    return update_streams(std::nullopt, std::nullopt);
  }
  reload_if_ahead();
  forward_last_batches();
  if (store_.has_version() || loader_.get_donor()) {
    first_donor_time_ = kNever;
  } else if (pinned_source_ || selector_.select_donor(std::nullopt)) {
    // The first donor to answer may not be the best.
    if (first_donor_time_ == kNever) first_donor_time_ = clock_.get_now();
    const Duration delay = selector_.expects_more_donors() ? kResponseTimeout : kEvaluationInterval;
    if (clock_.poll_timer(first_donor_time_, delay)) start_snapshot(std::nullopt);
  }
  if (const std::optional<NodeId> source = loader_.get_donor() ? loader_.get_donor() : pinned_source_) {
    const std::optional<NodeId> substitute = find_substitute_upstream();
    // A recovery may have abandoned batches that the donor's partitions include.
    if (substitute && peers_.get_peer(*substitute).summary.applied.view.epoch > store_.get_applied().view.epoch) {
      loader_.start(*substitute, /*donor_wins=*/false);
    }
    return update_streams(substitute.value_or(*source), std::nullopt);
  }
  if (!store_.has_version()) return update_streams(std::nullopt, std::nullopt);
  const std::optional<NodeId> upstream = selector_.select_upstream();
  update_streams(upstream, peers_.is_voter(peers_.get_local_id()) ? view_.find_primary() : selector_.select_standby());
}

void Subscriber::update_streams(std::optional<NodeId> upstream, std::optional<NodeId> second_source) {
  upstream_ = upstream ? upstream : second_source;
  const bool is_voter = peers_.is_voter(peers_.get_local_id());
  const std::tuple conditions(is_voter ? view_.get_fence() : View{}, store_.get_generation(), view_.can_acknowledge());
  if (std::exchange(stream_conditions_, conditions) != conditions) streams_.clear();
  std::erase_if(streams_, [&](const auto& item) { return item.first != upstream && item.first != second_source; });
  for (const std::optional<NodeId>& source : {upstream, second_source}) {
    if (source && !streams_.contains(*source)) restart_stream(*source);
  }
}

void Subscriber::restart_stream(NodeId source) {
  streams_[source] = {.nonce = environment_.draw_token()};
  outbox_.request_poll();
}

void Subscriber::pin_source(std::optional<NodeId> source) {
  if (source == pinned_source_) return;
  if (source && loader_.get_donor() != source) loader_.abort();
  pinned_source_ = source;
}

std::optional<Subscription> Subscriber::get_subscription(NodeId target) const {
  const auto stream = streams_.find(target);
  if (stream == streams_.end() || store_.get_phase() == Store::Phase::kEmpty) return std::nullopt;
  return Subscription{stream->second.nonce, store_.get_applied()};
}

}  // namespace seawall::replication
