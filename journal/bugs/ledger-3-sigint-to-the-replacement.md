# ledger-3: a drained filter stays drained after SIGINT to the only other filter

**Found by:** a model tester (core).

**Symptom:** The router had no filter for the 8 s measured, although the drained filter ran. Release 0.1.0 does the same.

**Cause:** SIGINT starts a forced drain. `ReplacementMonitor` treats a forced drain of the last filter as the operator's intent to take
the site out of the path, and the peers see the same `is_draining` for both.

**Fix:** Open; none has been attempted. The summary and `SiteHealth` probably need a field that separates the two, because
`DrainedFilterIsNeededAfterACrashOfTheLastOtherOneButNotAfterItsForcedStop` forbids a return after a forced drain and stop.

**Test:** `test_drained_filter_returns_after_sigint_to_its_replacement` in `tests/system/test_drain_faults.py`, expected to fail.
