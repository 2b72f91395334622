# Session history

## Problem

Operators ask when a session started, when it was last active and when it ended. The table has no wall time, no start
time and no delete record, and recording must not slow replication.

## Options

| Option | Result |
|---|---|
| Record every refresh | Rejected on paper: 300,000 records per second instead of 40,000, to narrow nothing but the last step |
| Record the snapshot after a restart | Rejected on paper: 400 MB per restart. Every tracker records, and the command merges their answers by replicated ticks. |
| An index by client | Not needed yet: a scan of 382 MiB and of a table of 25 million took 0.82 s, and longer ones show progress |
| Start and reclaim entries in the table's own encoding, in blocks that carry the wall time and the cluster clock | Chosen. The blocks map ticks to wall times, so an end is dated by when the horizon passed it, not by the later reclaim. |

## What failed

- The range of the last packet was first derived from the distance between the tick and the horizon. On a cluster
  younger than the timeout that distance is too small, and a session imported at 16:40:17 showed a packet after
  16:41:11. Blocks now carry the timeouts.
- Merging in one pass joined one tracker's lone start with a later session's end. Exact matches now come first.
- Reading the precise wall clock per session was 3% of the replication thread at 1 million handshakes per second. It
  reads the coarse clock now.

## The last 0.1 s before every tracker is killed

A start is in memory until the next write. No option closes that window with one rule and without a cost to replication, so the history reports the gap instead. None was built.

| Option | Why not |
|---|---|
| Write before the batch is acknowledged or streamed | A slow disk would delay sessions |
| Append to a mapped file | A page fault or write-back stalls the replication thread in the same way |
| Wake the writer for each batch | A system call per batch, and the window only shrinks |
| Keep the pending blocks in retained memory | A second crash-consistent format, whose blocks must be matched with those on disk. It does not cover a cold start or a power loss. |
| Derive starts from the replayed log | The log has no wall time, and there a refresh looks like an insert |
