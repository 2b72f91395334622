# exports-5: a tracker's drain beside an idle mirror withdraws the other trackers

**Found by:** a model tester (exports).

**Symptom:** Some hundred UDP players join, the mirror then carries nothing, and a tracker is drained or restarted within 3 s. The other trackers become `degraded` with "no mirror
traffic arrives while other trackers get some", and `seawall upgrade` stops. The withdrawal lasts 30 s. No packet or session was lost, and later joins succeeded.
Release 0.1.0 passes; the check came with a271927.

**Cause:** From reading the code: the new owners of the tracker's flows get the last 3 s of summaries again, and confirm those flows again. `MirrorMonitor` counts them as new
flows that its own mirror link has missed.

**Fix:** `MirrorMonitor` does not count a flow that has a live session. A replayed flow whose session was refused needed a further fix ([skips-6](skips-6-drain-after-refused-joins.md)).

**Test:** `test_a_drain_after_a_burst_of_joins_withdraws_no_other_tracker`.
