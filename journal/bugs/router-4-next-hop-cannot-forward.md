# A `next_hop` router that answers BFD but cannot forward stops all traffic (partly open)

**Found by:** a model tester (router).

**Steps:** Use two routers, and send all traffic by the one that is not `next_hop`. On the `next_hop` router, start BIRD before
`tunnels create`, or set `filters` down, or set `servers` down with no other route to the servers.

**Symptom:** 7,489 of 7,503 packets were lost in the 5 s between the two commands. With a device down, all were lost, and
the status said "Players are protected."

**Cause:** `NextHopSelector::record_session_change` takes a BFD session as evidence that the router forwards.

**Fix:** A filter leaves such a router for one that passes its forwarding probes. That had been unsafe, because a router with old files returns probes by
any default route, and a working `next_hop` may return none. Now `tunnels` returns a probe that it has checked from its own tunnel port, which makes the router
verified. A filter leaves only a `next_hop` that was verified and then returns no probe of any prefix, and only for a verified router. With old files
nothing moves.

**Cost:** The fault still loses 120 ms of traffic plus 30 ms per protected prefix. The other router is verified only for the first prefix, and its mirror is not.
With two prefixes, each of three faults lost about 0.2 s, and the return nothing. After only 2 s without carrier, the return lost 0.5 s, probably while
`next_hop` waited to repeat its ARP request.

**Still open:** A filter that starts during the fault, or whose routers do not verify probes, cannot tell it from a working `next_hop` whose probes are
dropped. Moving then could lose traffic without a fault.

**Tried and withdrawn:** Commit 8dc527e returned each packet to the router that sent it. That passed this bug's test, but broke
sites that follow the manual of 0.1.0, without any fault; see [returns-1](returns-1-output-bypassed-next-hop.md). A filter
cannot tell whether a sending router has a path to the servers, so no rule based on the sender is right for every site.

**Rejected on paper:** BIRD's sessions depend only on the nodes' interface. Enabling them from `tunnels create` would leave
them off after a restart of BIRD, and miss later faults. A probe that the router forwards back to the filter would miss a
lost path to the servers.

**Test:** `test_the_other_router_keeps_its_traffic_when_the_next_hop_router_cannot_forward` in
`tests/interop/test_link_faults.py`, and `tests/unit/node/forwarding_probe_test.cpp`.
`test_filters_that_restart_leave_a_next_hop_router_that_cannot_forward` is marked as expected to fail.
