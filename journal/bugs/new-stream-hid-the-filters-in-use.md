# A filter that was behind took its own subscriptions for the others' failure

**Found by:** repeating the case of [limits-2](overload-stale-filter-stays-in-use.md), whose single runs had passed.

**Symptom:** With 50,000 bytes/s on its links and both backups paused, a filter that lacked 90,000 sessions returned beside two complete ones, and dropped 130 to 1,800 packets.
That happened in 4 of 23 runs before [stops-1](withdrawn-filter-returns-late.md) was fixed, and in 8 of 19 with that fix alone. Most runs had under two cores.

**Cause:** Once its upstream was silent, it subscribed to each other filter in turn. Their replies, until then timely, waited behind the batches. A filter that had answered
after a voter and was then silent for 100 ms counted as dead, whatever the voter said.

**Fix:** The silence of a peer that has been asked for its log overrides no voter, and may last for the longest round trip of any peer. No packet was dropped in 20 runs.

**Test:** `OverloadedFilterTest.StaysOutWithoutQueriesIfANewStreamDelaysTheRepliesOfTheOnlyOtherFilter`.

**Cost:** If that upstream does die, a withdrawn filter without a query path learns it from a voter. If it hears none, it waits for that round trip, at most 3 s.

**What remains:** In 2 of the 20 runs, streams delayed all its connections beyond these timeouts, and it returned just after the quorum had.
