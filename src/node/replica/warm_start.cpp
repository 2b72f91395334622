#include "node/replica/warm_start.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"
#include "node/replica/parallel_runner.h"

namespace seawall {

bool try_warm_start(RetainedMemory& memory, SessionTable& table, replication::Replica& replica,
                    Instant cold_start_time) {
  const std::optional<Bytes> checkpoint = memory.load_checkpoint();
  if (!checkpoint) return false;
  if (memory.get_checkpoint_time() < cold_start_time) {
    spdlog::info("cold start: a later process of this node has run without the retained table");
    memory.erase();
    return false;
  }
  const Instant start = read_clock();
  table.offer_derived_state(memory.take_trailer());
  if (!replica.restore_checkpoint(*checkpoint, run_in_parallel)) {
    spdlog::info("cold start: the retained table does not match its checkpoint, as after a crash during a change");
    memory.erase();
    return false;
  }
  const Instant now = read_clock();
  const replication::Status status = replica.get_status(now);
  spdlog::info("warm start: {} sessions at {}, checked in {} ms", status.counts.total, format_version(status.version),
               (now - start) / std::chrono::milliseconds{1});
  return true;
}

void prepare_warm_start(const RetainedMemory& memory, SessionTable& table, const replication::Status& status) {
  // A repair can remove entries without changing the digest, which only a scan would notice.
  if (status.counters.digest_mismatches == 0) memory.store_trailer(table.encode_derived_state(run_in_parallel));
}

}  // namespace seawall
