# Full links take filters out of `ready` (open between sites)

**Found by:** a model tester (window-1), after e02c2a63.

**Symptom:** Three bursts of 40,000 joins over links of 500,000 bytes/s caused 59 removals of filters, against 3 on f719d86, in one run each. No session lost a packet.
On the simulated clock, filters stayed `ready` on full links of 50,000 sessions/s, but not of 25,000 or 12,500, nor at three sites.

**Cause:** The minimal window of 8 KiB is 20 ms of such a link. So no drain emptied the queue, and the base delay rose from 13 to 50 ms. A window of 1.5 times
the rate over that delay then held more than the lease allows.

**Fix:** A path that has been saturated below 820 kB/s is narrow. Its minimum is 5 ms of its peak rate, and its window exceeds the rate by 10% instead of 50%.
See [flow control](../flow-control.md#narrow-paths). The bursts then caused 3, 11 and 1 removals, against 42, 53 and 37 in alternating runs.

**Test:** `FullNarrowLinkKeepsEveryFilterReady` and `FlowControlTest.StandingBacklogOnAVeryNarrowLinkWithdrawsNoFilter`. `FullLinksAtThreeSitesKeepEveryFilterReady` is still expected to fail.

**Cost:** Sessions take 75% of a full link of 25,000 per second instead of 80%, and 58% instead of 71% of one of 12,500.

**What remains:** A path is not known to be narrow until it has had a queue, and the first window is 64 KiB. So the start of an overload can still end the leases once.
At 60 ms between sites, the lease leaves about 30 ms for a queue, and the first report of it takes 90 ms. Filters there leave `ready` a third to a fifth as long as before.
