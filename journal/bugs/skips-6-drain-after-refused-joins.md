# skips-6: a tracker's drain after refused joins withdraws the other trackers

**Found by:** a model tester (skips). The fix of exports-5 does not cover it. Release 0.1.0 passes; the check came with a271927.

**Symptom:** A quota refuses some hundred joins, the mirror then carries nothing, and a tracker is drained within 3 s. The other trackers become `degraded` with
"no mirror traffic arrives while other trackers get some". Without the quota or without the drain they stay `ready`.

**Cause:** The replay of summaries confirms the refused flows again. They have no session, so `MirrorMonitor` counts them as new traffic.

**Fix:** A flow whose proof a late summary completes is submitted as `InsertKind::kLate`. All limits apply to it, but the monitor does not count it. No format changes.

**Cost:** Summaries are also late for 1 s after a stall, so a dead mirror link can then be detected that much later.

**Test:** `test_a_drain_after_refused_joins_withdraws_no_other_tracker` failed in 3 of 3 runs without the fix, and passed in 3 of 3 with it.
