# A filter that restarted without a quorum had no slow start

**Found by:** a model reviewer of the [test changes](test-changes-since-0.1.0.md#fourth-review), in the fix of [checks-4](checks-4-initial-bursts.md).

**Symptom:** With two of three trackers paused, a restarted filter passed 2,500 packets of a flood in its first 2 s, at a budget of 1,000 per
second. With a quorum it passed 1,856. Each restart added that burst again.

**Cause:** The slow start began only when a serving filter was a member, and no process can join without a quorum.
`RestartsOfAFilterAddNoBurst` sets the start time itself, so it could not show that.

**Fix:** aa9ee54 began the slow start when a filter started to serve, and again when it joined. The slow start has since been
[reverted](slow-start-refuses-verified-clients.md), so every restart adds this burst; see [checks-4](checks-4-initial-bursts.md).

**Test:** `KnownBudgetIssues.RestartsOfAFilterAddNoBurst`, expected to fail.
