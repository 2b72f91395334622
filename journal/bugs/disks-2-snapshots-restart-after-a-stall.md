# A snapshot started again whenever its donor stalled for 1.5 s

**Found by:** a model tester (coverage), who reran the case of [disks-2](disks-2-concurrent-snapshots.md) on 2 busy cores.

**Symptom:** With one flooded tracker and 7 million sessions, 0 of 16 filters were verified after 90 s, and each had started its
snapshot 4 or 5 times. In two more runs, every restart was logged as "the transfer stalled", once after 424 of 855 partitions.

**Cause:** The donor answered polls, but sent no part to any receiver for up to 13 s. Its `peer-bulk` thread has the lowest priority, and
was measured with 2.5% of a core while it was runnable all the time. After 1.5 s without a part, or 400 ms without any message, a
receiver discarded its position, and asked the same donor again. The new nonce also voided the replies in flight.

**Fix:** `SnapshotLoader::find_expired_timeout`. A node without a table keeps its transfer for up to 30 s while a restart would select
the same donor. With another donor, the stall timeout is the time that the node has spent loading, from 1.5 to 30 s, so one transfer
finishes even if all donors stall. A silent donor is replaced after 400 ms as before, and a restarted one at once.

**Cost:** If a donor answers polls and never sends another part, a node that has been loading for over 1.5 s changes its donor later
than before.

**What remains:** With all 19 nodes and the flood on 2 cores of a loaded machine, the case still misses its 90 s (2 of 2 runs), now with
one start per filter. Two filters that were examined gained 2 to 4% in about 27 s. On 4 cores it passes in 47 s. A higher priority for
`peer-bulk` was not tried: it would take CPU time from the packet workers. The case also
[fails on 2 cores of its own](../known-cases.md#concurrent-snapshots-on-14938ce). No test shows this remainder.

**Tests:** `SnapshotTimeoutTest`. Before the fix, `TransferFinishesWhenEveryDonorStallsRepeatedly` had 31 starts and no table.
