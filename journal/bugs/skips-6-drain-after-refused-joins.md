# skips-6: a tracker's drain after refused joins withdraws the other trackers (open)

**Found by:** a model tester (skips). The fix of exports-5 does not cover it. Release 0.1.0 passes; the check came with a271927.

**Symptom:** A quota refuses some hundred joins, the mirror then carries nothing, and a tracker is drained within 3 s. The other trackers become `degraded` with
"no mirror traffic arrives while other trackers get some". Without the quota or without the drain they stay `ready`.

**Cause:** From reading the code: the replay of summaries confirms the refused flows again. They have no session, so `MirrorMonitor` counts them as new traffic.

**Fix:** None was tried.

**Test:** `test_a_drain_after_refused_joins_withdraws_no_other_tracker` is expected to fail.
