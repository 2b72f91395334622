# survivors-4: a needless snapshot left a site without two intact voters

**Found by:** the simulator, in seed 1311189, one of 2,000 valid seeds from 1310001. It was not repeated with real processes.

**Symptom:** One voter fails permanently. The primary is then cut off for 3 s, and a filter restarts meanwhile. After the primary's return no view starts,
so new sessions wait for `seawall cluster recover`.

**Cause:** A restarted filter has no earlier batches, and tells a subscriber that is behind to load a snapshot. Only filters then tried a voter's log first.
The returning voter's uncommitted batches were ahead of that snapshot, so it was no longer intact.

**Fix:** An intact voter also tries another voter's log first, and waits up to 100 ms for one to answer.

**Test:** `Campaign.ReturningVoterStaysIntactBesideARestartedFilter`.
