# The cache answers for a dead server for 8 s after a tracker's pause, or a filter's second one

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** A dead server disappears within 5 s (docs/query-cache.md).

**Symptom:** Replies came until 8.0 s after the server's death if the tracker was paused for 3 s while the last reply was mirrored (2 of 2 runs; also on 503db637).
They did too if a filter was paused for 0.4 s at one reply and for 3 s at the next (2 of 2).

**Cause:** A reply is dated when its tracker sends it, not when the copy arrived. `DelayDetector` takes two delayed messages over 1 s apart for a new baseline,
and replies to probes are 1.5 to 2 s apart.

**Controls:** 5.0 s without a pause, and with one pause of a filter.
