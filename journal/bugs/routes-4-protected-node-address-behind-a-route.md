# A node's protected address behind a route is open

**Found by:** a model tester (routes).

**Symptom:** With `ip route add 198.51.100.201 via 192.0.2.11` on the router and the traffic not diverted, the Internet and the servers reach the
tracker's ports at that address. Link and tunnel addresses stay closed. A regression of [probes-2](probes-2-backup-route-over-the-node-link.md).

**Cause:** `tunnels` knows neither the nodes' nor the other routers' addresses, so it takes that route for a backup route to a server.

**Still open:** No fix was tried: it needs a new setting that lists one of the two. Undoing probes-2 would drop established sessions on a layout
that the manual allows, whereas the manual excludes this one.

**Test:** `test_a_protected_node_address_behind_a_route_is_closed` in `tests/interop/test_router_faults.py`, marked as expected to fail.
