# joins-3: a revival after a clock stop, and a late expiry after a slow recovery (open)

**Found by:** the simulator. Both tests are in `tests/unit/replication/known_clock_issues_test.cpp`, and are expected to fail.

## An expired session returns

**Symptom:** In seed 17899, a session returns 9 s after its last packet. It is the only violation in the 12,000 valid seeds from 15000.

**Cause:** A tracker [detects a clock stop](simulated-revivals.md) by comparing the ticks with its own time since it was last current. Here it had
not been current for 5.4 s when its clock stopped for 9.4 s. That time hid the stop, so it submitted an insert from before the pause.

**Not fixed:** The tracker cannot tell when, during its absence, the ticks passed. Dropping the queue after every long absence would lose
real joins with working clocks, at a router that mirrors to it regardless. The revived session did complete a handshake, and lasts one timeout.

**Test:** `CutOffTrackerWhoseClockStoppedRevivesNoSession`. With a running clock, the session does not return.

## Sessions expire late

**Symptom:** With an idle timeout of 1 s, a session outlasts P5's bound of twice the timeout plus 2 s. The seed was not recorded, and the seeds
above have no such case, so the test was built from the description.

**Cause:** No tick passes until two voters have loaded the table. The recovery then starts a hold of the timeout plus 6 ticks, at 275 ms per
tick. That leaves about one timeout for the load.

**Not fixed:** Counting the load towards the hold is unsafe, because a node that is lost afterwards may have seen a packet during it.

**Test:** `SessionExpiresWithinItsBoundAfterASlowRecovery`, with a load of 2 s. With 0.9 s, the bound holds.
