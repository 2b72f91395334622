# joins-2: a handshake is lost with a tracker that received one of its copies (open)

**Found by:** a model tester (core), as single joins that were late or got no session after a tracker was killed, paused or isolated.

**Symptom:** After 9 kills and pauses on saturated cores, 37 of 3,668 joins took over 1 s. Each had a mirror copy that went to the failed tracker,
between 0.15 s before the fault and the router's reaction. After a pause or a cut the session appears when that tracker returns, which explains the
delays of 2 s. After a kill it never does, because the testers' flows send nothing more that could prove them. A running flow is proved by its later packets, or
[repaired](../../docs/profiles.md#repair).

**Cause:** The mirror sends each copy to one tracker. Copies are lost in two ways:

- They arrive after the fault, until the router notices. No node can recover these.
- They arrived earlier, at the flow's own owner, which sends that summary nowhere. The window is then the client's round trip. The testers'
  checkers excuse only the last 30 ms, so they report these joins, mostly on busy cores.

**Not fixed:** A second owner would close only the second window, for twice the summaries and half-open entries; see
[resending summaries](../summary-resending.md). The records of the original runs were not kept, so their joins were not traced.

**Test:** `SummariesSurviveTheTrackerThatReceivedTheirPackets` in `tests/unit/tracker/summary_test.cpp`, expected to fail.
