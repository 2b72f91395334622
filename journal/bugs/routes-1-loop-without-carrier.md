# A servers' link without carrier looped IPv4 traffic through the filters

**Found by:** a model tester (routes).

**Symptom:** A router with a default route lost carrier on its servers' link. Each IPv4 packet passed the uplink and the filters about 20
times, and the sessions of a healthy server lost packets. Mutual backup routes looped on the nodes' link. A regression of
[probes-3](probes-3-server-link-without-carrier.md).

**Cause:** `ignore_routes_with_linkdown` also applies to forwarding, so the packets took the next matching route.

**Fix:** The look-up of nftables ignores carrier. If it finds the servers' link for a protected destination, the packet may neither leave by the
uplink nor return to the nodes' link from which it came.

**Rejected on paper:** Dropping all filter output for protected addresses at the uplink, the tester's remedy, also drops it for a part of a prefix
that is routed there on purpose, and leaves the loop on the nodes' link.

**Cost:** Two more rules per forwarded packet, not measured. Without carrier, a backup route over the uplink, or through a second router without
carrier, is not used, as in release 0.1.0. A servers' link that is set down has no route, so a default route can still loop its packets, as in 0.1.0.

**Test:** `test_a_server_link_without_carrier_causes_no_routing_loop` in `tests/interop/test_router_faults.py`.

**Replaced:** [loops-2](loops-2-loop-over-another-interface.md) has the present fix.
