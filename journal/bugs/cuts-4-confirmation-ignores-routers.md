# cuts-4: a filter stopped although its replacement had just lost a router

**Found by:** a model tester (cuts), from reading the code.

**Symptom:** One of two filters got SIGTERM, and 0.1 s later the other lost its BFD sessions but stayed `ready`. The first exited, and the
router had no filter (3 of 3 runs). One router suffices.

**Cause:** The primary checks the routers that have BFD with the requesting filter, and a withdrawn filter has none, so the
[confirmation](ledger-1-replacement-fails-during-a-drain.md) checked no router. `ReplacementMonitor` knows the routers, but reports a failure
only after 250 ms, about the length of the wait.

**Fix:** A withdrawn filter accepts no answer of the primary while the monitor sees a router without a filter. Within 250 ms the router has
one again, or the filter returns to service.

**Cost:** Up to 250 ms, and only in that state.

**Test:** `ReplacementMonitorTest.ReportsAMissingReplacementBeforeItCountsAsFailed`. No system test covers the controller's part, because the
fault must fall into an interval of 250 ms.
