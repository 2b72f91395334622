# A crash loop keeps a nearly full table from expiring (open)

**Found by:** a model tester, in a [check of the promises](../record-check-d8098c4.md) of release 0.1.0 (C17).

**Symptom:** While a node keeps crashing and rejoining, no session expires, and a full table refuses new flows.

**Cause:** Each loss of a member restarts the hold. With the table 95% full, release 0.1.0 delayed such a node's rejoin by 5 to 640 s.

**Not fixed:** That backoff was [removed on purpose](../compound-faults.md#found-on-the-way), because it kept healthy nodes out.

**Test:** `KnownCrashLoopIssues.CrashLoopLetsANearlyFullTableExpire` has the workload and the limit of the test of 0.1.0, and is expected to fail.
