# skips-5: a rollback cannot restore two voters whose workers hang

**Found by:** a model tester (skips). The fix of exports-3 does not cover it. The rollback of release 0.1.0 fails too, by a timeout.

**Symptom:** A packet worker hangs in two or all of three voters, which report `down`. `upgrade --rollback` exits with 1, "would leave fewer than two ready voters",
and restores no node. So does the advised `--resume`; `--resume --force` succeeds. With one such voter, or with both filters, it succeeds. No packet or session was lost.

**Cause:** These voters still form a quorum, so `restore_failed_nodes` does not force their restart. An ordinary drain needs two `ready` voters.

**Fix:** A rollback forces the drain of a voter with a stalled worker if two other voters are intact and have a quorum. It restarts one at a time.

**Test:** `test_a_rollback_restores_two_voters_whose_workers_hang`.
