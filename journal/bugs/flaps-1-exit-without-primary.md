# flaps-1: without a primary, a filter exited although its replacement lost the router

**Found by:** a model tester (flaps).

**Symptom:** With two voters killed, one of two filters got SIGTERM, and the other lost BFD or was killed 0.1 s into the wait. The first
exited, and the router had no filter (3 of 3 runs each). With a primary it returned in 0.3 s.

**Cause:** The wait for the routers can end before `ReplacementMonitor` reports a failure. The confirmation that covers this interval was
skipped without a primary.

**Fix:** The confirmation always runs. Without a primary the filter reads the others' status again, and then waits while the monitor
misses a replacement. This second reading accepts a replacement whose own stop is pending but refused, so that SIGTERM to a whole site
stops as many filters as before.

**Cost:** Such a stop takes up to 0.8 s longer if a node does not answer.

**Test:** `test_filter_returns_if_its_replacement_fails_during_a_stop_without_a_primary` in `tests/system/test_drain_faults.py`.
