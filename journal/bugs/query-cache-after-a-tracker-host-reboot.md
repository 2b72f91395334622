# The query cache starts 8.8 s late after a tracker's host has rebooted

**Found by:** a model tester, on commit 113b0d4f, with a loopback cluster of three filters and a mock router and server.

**Promise:** The cache starts about 0.1 s into a flood (docs/query-cache.md).

**Symptom:** A tracker returned with a lower `CLOCK_BOOTTIME`, set by a time namespace. In the next flood, the first cached reply came after 8.8 s (3 of 3 runs).

**Cause:** `FilterSoftState::delay_detectors_` keeps the baseline of the earlier boot, so replies count as expired until 8 s after the first one.

**Controls:** 0.1 s with an unchanged clock, and on 503db637. 4.4 s on 1b26e35c.

**Fix:** A disconnection resets the baseline. `DatesAProbeReplyByItsTrackersClock` covers it.
