# A `next_hop` without a route to the clients dropped the other router's IPv4 traffic

**Found by:** a model tester (probes).

**Symptom:** After the uplink of `next_hop` failed, all IPv4 sessions of the other router were lost, as in release 0.1.0.

**Cause:** The loose reverse path check on `filters` needs some route to the source.

**Fix:** nftables marks a returned packet whose source has no route. A policy rule, which only the reverse path check of a packet for the servers
can match, gives it the diversion's table. The tester's case loses 0 of 11,280.

**Rejected on paper:** `rp_filter=0` on `filters` has no effect if `all` is 2. If `all` is or later becomes 1, it drops all diverted IPv4.

**Cost:** One more route look-up for each returned IPv4 packet, not measured. A packet that the operator's own rules have marked keeps its mark,
and so still needs a route to its source.

**Test:** `test_filter_output_reaches_the_servers[no_uplink]` and `[no_uplink_strict]` in `tests/interop/test_router_faults.py`.
