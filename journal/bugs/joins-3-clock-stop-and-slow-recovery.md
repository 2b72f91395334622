# joins-3: one cause of revivals after a clock stop (fixed), and a late expiry after a slow recovery

**Found by:** the simulator.

## An expired session returns

**Symptom:** In seed 17899, a session returns 9 s after its last packet. It is the only violation in the 12,000 valid seeds from 15000.

**Cause:** A tracker [detects a clock stop](simulated-revivals.md) by comparing the ticks with its own time since it was last current. Here it had
not been current for 5.4 s when its clock stopped for 9.4 s. That time hid the stop, so it submitted an insert from before the pause.

**Fix:** The tracker notes its log's tick with each queued flow, and drops the flow once a horizon has reached that tick. No session of
the flow can have expired before then, and no clock is involved.

**Cost:** A tracker that was cut off for longer than the shortest timeout drops the flows of its last 3 s, which then get sessions from their later
packets. While a router may use that tracker, the horizons stand still and it drops nothing.

**Test:** `InsertQueueTest.CutOffTrackerWhoseClockStoppedRevivesNoSession`. The other tests of that fixture cover the cost.

## Sessions expire late

**Symptom:** With an idle timeout of 1 s, a session outlasts P5's bound of twice the timeout plus 2 s. The seed was not recorded, and the seeds
above have no such case, so the test was built from the description. Seed 1311533 shows it: after a restart of the whole site, the recovery
waits 1.5 s for a voter that has also lost power.

**Cause:** No tick passes until two voters have loaded the table. The recovery then starts a hold of the timeout plus 6 ticks, at 275 ms per
tick. That leaves about one timeout for the load.

**Not fixed:** Counting the load towards the hold is unsafe, because a node that is lost afterwards may have seen a packet during it.

**Test:** `SlowRecovery`. With a load of 0.9 s the bound holds from the restart, and with 2 s only from the end of the load, as P5 [now states](../late-expiry.md).

**Why no fix covers every load:** A session may expire only after every member has reported, and only a commit of two voters says so. A load can outlast
any bound, and nothing is committed during it. A node that expired sessions by its own clock meanwhile could not know of a cut-off filter's packets.

Nor can the loading voter acknowledge ticks early: it cannot yet prove that it has the batches before them, and the manual promises that nothing expires with one tracker.
