# Stopping BIRD on the `next_hop` router dropped the other router's sessions

**Found by:** a model tester (clients and connectors).

**Symptom:** Of two routers, only `next_hop` had a path to the servers. From the stop of its BIRD, every session packet was lost
(11,921 in 10 s) with all nodes `ready`. Release 0.1.0 lost none.

**Cause:** Since the fix of connectors-2, `NextHopSelector` took a lost BFD session for a dead router, and any other router for an equal one.

**Fix:** `ForwardingProbe` sends each router a tunnel packet from a protected address to the filter itself. The router's reverse path
check, and an `nft` rule where a default route would pass that, return it only if the router has a route to the servers. A filter never
leaves a `next_hop` that returns probes for a router that does not. In every other case BFD decides as before. The tester's case
loses 0 of 36,000 packets.

**Rejected on paper:** Staying with any `next_hop` that is alive would end the remedy for
[router-4](router-4-next-hop-cannot-forward.md), which is to stop its BIRD. Sending to both routers would duplicate packets.

**Cost:** If `next_hop` is one of several routers: a thread, and by default 100 packets/s from each filter to each router. That rate
makes a dead `next_hop` fail the probes before its BFD sessions time out. A site where no probe returns or all do still moves its
output: one with only IPv6 prefixes and IPv4 nodes, with nodes whose firewall or `rp_filter` drops the probes, or with a second router
that has a default route and lacks the `nft` rule. The upgrade step in `CHANGELOG.md` remains necessary there. Only the first prefix is
probed, and the mirror is not.

**Test:** `test_a_next_hop_without_bird_keeps_the_traffic_if_only_it_reaches_the_servers` in `tests/interop/test_link_faults.py`, and
`NextHopSelector.KeepsANextHopWithoutASessionWhileOnlyItForwards`. `test_stopping_bird_on_the_next_hop_moves_the_traffic_to_an_equal_router`
checks the remedy for router-4.

**Tried and withdrawn,** for the sites under Cost: Commit 7e38932 ranked the routers by verified probes, and by a probe with another router's address as its
source, which passes `rp_filter`. See [carrier-1](carrier-1-router-in-a-user-namespace.md) and [carrier-3](carrier-3-ipv6-only-rules.md).

**Still open:** Those sites lose their diverted traffic if only `next_hop` reaches the servers.
`test_a_next_hop_without_bird_keeps_the_traffic_if_no_probe_returns` and three cases of
`test_a_next_hop_without_bird_keeps_the_traffic_beside_a_router_with_only_a_default_route` are marked as expected to fail.
