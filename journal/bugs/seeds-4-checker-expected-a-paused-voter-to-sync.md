# seeds-4: the simulator expected a paused voter to sync its image

**Found by:** the simulator, in seed 402603, one of 16,000 seeds from 400001.

**Symptom:** `p1-session-missing`. The primary is paused 13 ms after a session's establishment. 4.7 s later, still in that pause, the whole site loses
power, and the other two voters lose their disks too.

**Cause:** The check was wrong. It took a session to be on a voter's disk 2.5 s after all voters held it, even if that voter had not run since.
Every holder had lost its state, which is [limit 3](../../docs/promises.md#limits).

**Fix:** The voter must also have run for 1 s, its sync interval. The check is unchanged unless that voter was paused for over 1.5 s and ran for at most 1 s.

**Test:** `Campaign.PausedVoterSyncsNoSession`.
