# A backup route is ignored while the servers' link has no carrier (open)

**Found by:** a model tester (carrier).

**Symptom:** A single router with a backup route lost all of the servers' traffic, as in release 0.1.0. Commit 7e38932 had inverted the IPv4 test
of this, and deleted the IPv6 test and its known issue.

**Cause:** Linux uses a route without carrier unless the interface has `ignore_routes_with_linkdown`.

**Tried and withdrawn:** `create` set that for IPv4. A router cannot tell a backup route from one that loops, so packets looped
([routes-1](routes-1-loop-without-carrier.md), [loops-2](loops-2-loop-over-another-interface.md)), and a guard dropped packets without a fault
([loops-3](loops-3-server-route-over-the-uplink.md)). An operator who knows the routes can set it.

**Test:** `test_a_server_link_without_carrier_causes_no_routing_loop[node_link-1]` and `test_ipv6_takes_a_backup_route_without_carrier` in
`tests/interop/test_router_faults.py` are restored, and marked as expected to fail. A fix must also let one packet pass in the cases of the nodes' link of
`test_no_covering_route_loops_packets_without_carrier`.
