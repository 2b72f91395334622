# ledger-3: a drained filter stayed drained after SIGINT to the only other filter

**Found by:** a model tester (core).

**Symptom:** The router had no filter for the 8 s measured, although the drained filter ran. Release 0.1.0 does the same.

**Cause:** SIGINT started a forced drain. `ReplacementMonitor` treats a forced drain of the last filter as the operator's intent to take
the site out of the path, and the peers saw the same `is_draining` for both.

**Fix:** SIGINT calls `Replica::start_shutdown`, which sets `StopKind::kUnplanned` unless the node is already draining. Neither the
monitor nor the voters' `drained_filters` count such a drain, so it acts like a crash. Returning after every forced drain was no option:
`DrainedFilterIsNeededAfterACrashOfTheLastOtherOneButNotAfterItsForcedStop` forbids it.

**Cost:** One more field in wire version 2. SIGINT to a filter of release 0.1.0 still looks like a forced drain. The other filters take over
the budget share of an interrupted filter only once it has left the membership or its routers.

**Test:** `test_drained_filter_returns_after_sigint_to_its_replacement` in `tests/system/test_drain_faults.py`, and the two `ShutsDown`
tests in `tests/unit/replication/replacement_monitor_test.cpp`.
