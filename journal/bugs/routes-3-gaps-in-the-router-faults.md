# Gaps in the handling of a router's failed links

**Found by:** a model tester (routes). None is a regression. The tests are in `tests/interop/test_router_faults.py`.

**Fixed:** With the uplink down, a repeated `create` lost IPv4 packets, because it deleted and added the reverse path rule of
[probes-1](probes-1-next-hop-without-uplink.md). It now does so only after an edit of `routing_table`.
Test: `test_a_repeated_create_keeps_the_reverse_path_rule`.

**Still open,** for lack of time, with no fix tried. Each test is marked as expected to fail.

| Symptom | Cause | Test |
|---|---|---|
| A router without carrier on its servers' link returns probes if it has a covering route; 99% is lost after BIRD stops on `next_hop` | The reverse path check excludes only the default route | `test_no_probe_returns_without_carrier_beside_a_covering_route` |
| Without carrier, IPv6 ignores a backup route | `ignore_routes_with_linkdown` is set only for IPv4. For IPv6 it would need its own guard against the loop of [routes-1](routes-1-loop-without-carrier.md) | `test_ipv6_takes_a_backup_route_without_carrier` |
| With the uplink down, a backup route over the nodes' link loses all IPv4 | Such a packet has the mark and the output interface of a probe, so its source needs a route | `test_a_backup_route_needs_no_route_to_the_client` |
