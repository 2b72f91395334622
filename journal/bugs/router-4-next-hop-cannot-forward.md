# A `next_hop` router that answers BFD but cannot forward stops all traffic (open)

**Found by:** a model tester (router).

**Steps:** Use two routers, and send all traffic by the one that is not `next_hop`. On the `next_hop` router, start BIRD before
`tunnels create`, or set `filters` down, or set `servers` down with no other route to the servers.

**Symptom:** 7,489 of 7,503 packets were lost in the 5 s between the two commands. With a device down, all were lost, and
the status said "Players are protected."

**Cause:** `NextHopSelector::record_session_change` takes a BFD session as evidence that the router forwards.

**Partial fix:** The manual and the tests run `create` before BIRD, which loses nothing. A device that is down remains open.

**Tried and withdrawn:** In commit 7e38932, `tunnels` returned a checked probe from its own tunnel port, and a filter left a `next_hop` that had stopped
doing so for a router that still did. Each of three faults then lost about 0.2 s. But a route for the probed address moved traffic without a fault
([carrier-2](carrier-2-route-for-the-probed-address.md)), and the script failed in containers ([carrier-1](carrier-1-router-in-a-user-namespace.md)).

**Also withdrawn:** Commit 8dc527e returned each packet to the router that sent it. That passed this bug's test, but broke
sites that follow the manual of 0.1.0, without any fault; see [returns-1](returns-1-output-bypassed-next-hop.md). A filter
cannot tell whether a sending router has a path to the servers, so no rule based on the sender is right for every site.

**Rejected on paper:** BIRD's sessions depend only on the nodes' interface. Enabling them from `tunnels create` would leave
them off after a restart of BIRD, and miss later faults. A probe that the router forwards back to the filter would miss a
lost path to the servers.

**Test:** `test_the_other_router_keeps_its_traffic_when_the_next_hop_router_cannot_forward` in
`tests/interop/test_link_faults.py` and the two tests after it, marked as expected to fail.
