# A filter that restarted without a quorum had no slow start

**Found by:** a model reviewer of the [test changes](test-changes-since-0.1.0.md#fourth-review), in the fix of [checks-4](checks-4-initial-bursts.md).

**Symptom:** With two of three trackers paused, a restarted filter passed 2,500 packets of a flood in its first 2 s, at a budget of 1,000 per
second. With a quorum it passed 1,856. Each restart added that burst again.

**Cause:** The slow start began only when a serving filter was a member, and no process can join without a quorum.
`RestartsOfAFilterAddNoBurst` sets the start time itself, so it could not show that.

**Fix:** The slow start begins when a filter starts to serve, and again when it joins. The same run now passes 1,856 packets without a quorum too.

**Cost:** A filter that serves as `degraded` before it joins has two slow starts, which may overlap. They affect only contended budgets.

**Test:** `BudgetShare.StartsWhenARestartedFilterServesWithOrWithoutAQuorum` failed before the fix.
