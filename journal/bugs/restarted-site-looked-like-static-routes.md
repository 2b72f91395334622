# A restarted site established sessions beside a cut-off filter in use

**Found by:** the simulator, seed 53000229 of the pattern `power-loss-with-missing-filter`. It fails on 503db637 too.

**Symptom:** One filter was cut off and carried the traffic while all other nodes restarted. The new primary established sessions that this filter dropped.

**Cause:** The insert gate exempts a cluster that has never had a BFD session. Only the processes remember one, the trackers had a static mirror, and the restarted filters were still `down`.

**Fix:** If a view starts without a serving filter, a silent filter closes the gate until another has served for 1.5 s, by when that has its BFD sessions.

**Test:** `InsertsWaitForACutOffFilterAfterARestartOfAllOtherNodes`.

**Cost:** A site with static routes that restarts without one of its filters establishes sessions 1.5 s later.
