# Full links take filters out of `ready` (open)

**Found by:** a model tester (window-1), after e02c2a63.

**Symptom:** Three bursts of 40,000 joins over links of 500,000 bytes/s caused 59 removals of filters, against 3 on f719d86, in one run each. No session lost a packet.
On the simulated clock, filters stay `ready` on full links of 50,000 sessions/s, but not of 25,000 or 12,500, nor at three sites.

**Cause (read only):** The congested window is 8 KiB plus up to 1.5 x rate x (base delay + 40 ms), and the base delay may rise to 240 ms. Nothing ties it to the 120 ms lease.

**Fix:** none.

**Test:** `FullNarrowLinkKeepsEveryFilterReady` and `FullLinksAtThreeSitesKeepEveryFilterReady` in `tests/unit/replication/known_issues_test.cpp` are expected to fail.
