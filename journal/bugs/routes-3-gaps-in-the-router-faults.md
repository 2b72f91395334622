# Gaps in the handling of a router's failed links

**Found by:** a model tester (routes). None is a regression. The tests are in `tests/interop/test_router_faults.py`.

**Fixed:** With the uplink down, a repeated `create` lost IPv4 packets, because it deleted and added the reverse path rule of
[probes-1](probes-1-next-hop-without-uplink.md). It now does so only after an edit of `routing_table`.
Test: `test_a_repeated_create_keeps_the_reverse_path_rule`.

**Fixed later,** with [loops-2](loops-2-loop-over-another-interface.md), which has the cost:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A router without carrier on its servers' link returned probes if it had a covering route; 99% was lost after BIRD stopped on `next_hop` | The reverse path check excluded only the default route | The test of carrier uses no route to the servers | `test_no_probe_returns_without_carrier_beside_a_covering_route` |
| Without carrier, IPv6 ignored a backup route, and was lost | Linux does so unless `ignore_routes_with_linkdown` is set, which can loop | Filters [move to the other router](router-4-next-hop-cannot-forward.md). The route is still ignored. | `test_the_other_router_keeps_its_traffic_while_the_next_hop_router_has_no_carrier` in `test_link_faults.py` replaces `test_ipv6_takes_a_backup_route_without_carrier`, which checked the route |
| With the uplink down, a backup route over the nodes' link lost all IPv4 | Such a packet had the mark and the output interface of a probe, so its source needed a route | Probes need no mark, so that interface has the same rule as the servers' | `test_a_backup_route_needs_no_route_to_the_client` |

**Open again:** The fixes of the first two rows are withdrawn; see [carrier-1](carrier-1-router-in-a-user-namespace.md) and
[carrier-7](carrier-7-backup-route-without-carrier.md). Their tests, with `test_ipv6_takes_a_backup_route_without_carrier`, are marked as expected to fail.
