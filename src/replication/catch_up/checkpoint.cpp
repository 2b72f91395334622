#include "replication/catch_up/checkpoint.h"

namespace seawall::replication {
namespace {

/// In SnapshotStart::nonce, which is otherwise 0 in a checkpoint.
constexpr uint64_t kReloadAnnouncement = 1;

}  // namespace

/// The first step of a reload is a long pass over the table, so the request for a snapshot already counts.
bool CheckpointEncoder::must_announce_reload(bool has_donor) const {
  // Damaged entries must not outlive the process that knows them as suspect.
  if (peers_.is_voter(peers_.get_local_id()) || counters_.digest_mismatches != 0) return false;
  const bool may_be_last_holder = !view_.find_primary() || store_.get_state().awaited_nodes.any();
  return store_.may_have_extra_sessions() || (has_donor && may_be_last_holder);
}

std::optional<Bytes> CheckpointEncoder::encode_if_changed(bool has_donor) {
  auto& start = std::get<SnapshotStart>(message_);
  const uint64_t nonce = must_announce_reload(has_donor) ? kReloadAnnouncement : 0;
  bool has_changed = start.nonce != nonce;
  if (const Version& applied = store_.get_applied(); store_.has_version() && applied.view.epoch != 0) {
    // A new primary may hold commits of earlier views only in its uncommitted tail, which is not retained.
    const bool has_every_commit = store_.is_intact() && applied.view == store_.get_stored().view;
    const uint64_t incarnation = has_every_commit ? local_.summary.incarnation : store_.get_retained_incarnation();
    has_changed |= std::exchange(intact_incarnation_, incarnation) != incarnation || applied != start.state.chain.tip;
    if (has_changed) {
      encoder_.fill_start(start);
      digest_ = table_.get_digest();
    }
  }
  if (!has_changed || !start.state.chain.tip.is_set()) return std::nullopt;
  start.nonce = nonce;
  Bytes checkpoint;
  checkpoint.reserve(last_size_);
  ByteWriter(checkpoint).write(digest_);
  ByteWriter(checkpoint).write(intact_incarnation_);
  append_message(message_, checkpoint);
  last_size_ = checkpoint.size();
  return checkpoint;
}

bool adopt_checkpoint(Store& store, SessionTable& table, ByteView checkpoint, const ParallelRunner& run_parallel) {
  ByteReader reader(checkpoint);
  const auto digest = reader.read<uint64_t>();
  const auto intact_incarnation = reader.read<uint64_t>();
  const Message message = decode_message(reader.read_raw(reader.get_remaining_size()));
  const auto* start = std::get_if<SnapshotStart>(&message);
  if (start == nullptr) return false;
  if (table.adopt_memory(start->state.clock, digest, run_parallel)) {
    store.start_snapshot(start->state, /*is_from_disk=*/true);
    store.finish_image({start->state.chain.tip, digest});
    store.restore_ring(intact_incarnation);
  } else if (start->nonce == kReloadAnnouncement &&
             table.adopt_memory(start->state.clock, std::nullopt, run_parallel)) {
    store.resume_reload(start->state);
  } else {
    return false;
  }
  store.adopt_extra_sessions();
  return true;
}

}  // namespace seawall::replication
