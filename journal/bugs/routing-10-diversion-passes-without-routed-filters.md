# routing-10: diverted on-demand traffic passed unfiltered at routed filters (open for FRR)

**Found by:** a model tester (routing).

**Symptom:** (a) Behind BIRD, without a filter, a diverted address got every packet. (b, c) Behind FRR it gets them for about 0.1 s after the last filter fails, or after two quick changes of the filters.

**Cause:** A diversion whose next hop does not resolve left the kernel's table, and the prefix's `throw` route applied.

**Fix:** BIRD exports such a diversion as a blackhole route.

**Open:** FRR deletes the route until it has resolved the next hop again. No fix was tried.

**Test:** `test_bird_drops_a_diverted_address_without_a_routed_filter`. Expected to fail: `test_frr_never_passes_a_diverted_address_without_a_filter`.
