# A filter that was paused answered for a dead server beyond 5 s

**Found by:** a model tester, on commit f719d86.

**Symptom:** After a pause of 3 s, replies came until 8 s after the server's death.

**Cause:** A filter dated a probe's reply by the time at which it read the tracker's message.

**Fix:** The tracker sends its time first, and the filter subtracts what the message took beyond the fastest one. A tick would not do: a resumed filter's own is as old as the message.

**Test:** `QueryCache.CountsTheDelayOfAReplyTowardsItsLifetime`, `FilterSoftState.DatesAProbeReplyByItsTrackersClock`.

**Cost:** 9 bytes per message of replies.
