# routing-10: diverted on-demand traffic passed unfiltered at routed filters

**Found by:** a model tester (routing).

**Symptom:** (a) Behind BIRD, without a filter, a diverted address got every packet. (b, c) Behind FRR it got them for about 0.1 s after the last filter failed, or after two quick changes of the filters.

**Cause:** A diversion whose next hop does not resolve left the kernel's table, and the prefix's `throw` route applied. In FRR, bgpd sends a diversion again in the batch that follows a change of the
filters' route, 50 ms later. In each of the deletions that were read, that batch also held the next change of the filters' route. The recursive static route, which follows after 10 ms, was never deleted.

**Fix:** BIRD exports such a diversion as a blackhole route. Behind FRR its next hop is a static route to the filters' address, which changes between two batches.

| 40 cycles of pausing three filters 0 to 80 ms apart, and resuming them | Deletions of the diversion |
|---|---|
| Before | 15, and 6 in a run of 25 cycles |
| After | 0 and 0 |

**Not covered:** The race remains if `staticd` is 40 ms late. Only a diversion whose next hop never changes would end it, which needs a second look-up in the kernel.

**Test:** `test_bird_drops_a_diverted_address_without_a_routed_filter` and `test_frr_never_passes_a_diverted_address_without_a_filter`.

**Cost:** A diversion follows a change of the filters up to 10 ms later. `frr.conf` must be written again.
