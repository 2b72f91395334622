# A crash loop kept a nearly full table from expiring

**Found by:** a model tester, in a [check of the promises](../record-check-d8098c4.md) of release 0.1.0 (C17).

**Symptom:** While a node kept crashing and rejoining, no session expired, and a full table refused new flows.

**Cause:** Each loss of a member restarts the hold. With the table 95% full, release 0.1.0 delayed such a node's rejoin by 5 to 640 s. That
backoff was [removed](../compound-faults.md#found-on-the-way), because it kept healthy nodes out.

**Fix:** `RejoinBackoff` has the released thresholds and durations. It omits the released waits that could not help:

| No wait | Reason |
|---|---|
| The same process returns from a pause or a network partition | Its report ends its hold |
| The previous process stopped gracefully | That started no hold |
| Every tick restarts the hold, as beside a router without BFD | Only the join ends that |
| A voter, unless most filters are `ready` | No recovery could readmit it if another voter failed |

**Cost:** A node whose crashes have ended still waits, until the hold ends at most. A waiting voter acknowledges nothing, so the failure of
another voter needs a recovery: about 0.55 s, and most filters. The simulator allows 10 s for convergence, so it reports the promised wait
after a third loss as `no-recovery` if the hold is as long. Seed 187 of `--pattern crash-loop-under-pressure` did so. The limit is unchanged.

**Test:** `RejoinBackoffTest`. Its first two tests have the workloads and limits of release 0.1.0.
`CrashLoopHoldsExpiryOfAFullTableOnlyUntilItEnds` required the bug. It keeps its assertions, with too few filters for a backoff.
