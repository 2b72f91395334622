# A tracker that stalls every second empties the query cache

**Found by:** a model tester, on commit 113b0d4f, with a loopback cluster of three filters and a mock router and server.

**Promise:** Filters answer a flood from the cache (docs/query-cache.md).

**Symptom:** With a static mirror to a tracker that was paused for 260 ms in every 800 ms, 0 of 20 joins and browsers were answered (2 of 2 runs).

**Cause:** The tracker reports no reply to a probe for 1 s after each stall of over 200 ms.

**Controls:** 20 of 20 with pauses of 120 ms, and on 1b26e35c and 503db637.

**Fix:** After a stall, the tracker reports each reply with the time since its mirror port was last empty, in the field that filters already use among
themselves. It drops only a reply that may be 3 s old, whose token may have expired. So a dead server still disappears within 5 s.

**Test:** `TrackerWorkerTest.ReportsAProbeReplyWithTheAgeOfItsStall`. The tester's case gives 20 of 20.

**Cost:** The age is an upper bound, so a challenge that waited in a stall can cost one more probe.
