# seeds-11: an expired session returns after a voter's clock has stopped (open)

**Found by:** the simulator, in seed 91004452, one of 5,000 fresh valid runs on 13c320d. bb239c3 has it too. It was not tried with real processes.

**Symptom:** `p6-revived-session`. The primary is cut off for 1.3 s, a voter is paused with its clock for 2.8 s, and three disks are full.
A session with a timeout of 1 s is in another voter's table again 2.4 s after its last packet. No packet was lost.

**Cause:** Not traced. The faults resemble those of [seeds-8](seeds-8-stopped-clocks-revive-a-session.md).

**Fix:** None attempted.

**Test:** `Campaign.VoterWhoseClockStoppedRevivesNoSession` is expected to fail.
