#pragma once

#include "io/disk/retained_memory.h"
#include "replication/replica.h"

namespace seawall {

/// Gives `replica` the table that the node's previous process left in `memory`, if it still has the digest of its
/// checkpoint, and that is not from before `cold_start_time`. Otherwise erases `memory` and returns false. No other
/// thread may use the table meanwhile.
bool try_warm_start(RetainedMemory& memory, SessionTable& table, replication::Replica& replica,
                    Instant cold_start_time);

/// Saves the next process the scan of `table`, which must not change any more.
void prepare_warm_start(const RetainedMemory& memory, SessionTable& table, const replication::Status& status);

}  // namespace seawall
