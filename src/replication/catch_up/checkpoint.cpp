#include "replication/catch_up/checkpoint.h"

namespace seawall::replication {

std::optional<Bytes> CheckpointEncoder::encode_if_changed() {
  auto& start = std::get<SnapshotStart>(message_);
  const Version& applied = store_.get_applied();
  if (!store_.has_version() || applied.view.epoch == 0) return std::nullopt;
  // A new primary may hold commits of earlier views only in its uncommitted tail, which is not retained.
  const bool has_every_commit = store_.is_intact() && applied.view == store_.get_stored().view;
  const uint64_t incarnation = has_every_commit ? local_.summary.incarnation : store_.get_retained_incarnation();
  if (std::exchange(intact_incarnation_, incarnation) == incarnation && applied == start.state.chain.tip) {
    return std::nullopt;
  }
  encoder_.fill_start(start);
  Bytes checkpoint;
  checkpoint.reserve(last_size_);
  ByteWriter(checkpoint).write(table_.get_digest());
  ByteWriter(checkpoint).write(incarnation);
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
  if (start == nullptr || !table.adopt_memory(start->state.clock, digest, run_parallel)) return false;
  store.start_snapshot(start->state, /*is_from_disk=*/true);
  store.finish_image({start->state.chain.tip, digest});
  store.restore_ring(intact_incarnation);
  store.adopt_extra_sessions();
  return true;
}

}  // namespace seawall::replication
