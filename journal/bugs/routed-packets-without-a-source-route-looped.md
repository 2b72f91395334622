# Packets of routed filters looped if the router had no route to their source

**Found by** a model tester, behind BIRD and FRR.

**Symptom.** Without a route to the players, sessions got 0 of 120 packets, while the filters forwarded 7,560. On a router without a default
route the query cache never filled, because its probes looped too.

**Cause.** `tunnels` marks such a packet, and a policy rule for the mark satisfies the reverse path check. That rule existed for the nodes' link too.
A routed filter's packet arrives on that link, so its forward look-up matched the rule and led back to the filters.

**Fix.** The link on which filters return packets has no such rule. If the servers share it, the rule follows the main table, so the forward look-up ends first.
A first version used that later rule on every such link; the tester showed that it loops if the server has no route either.

**Test.** `test_a_routed_filter_returns_a_packet_without_a_route_to_its_source` fails without the fix. The tester's case delivers 120 of 120.

**Cost.** None. On a link that servers and routed filters share, a packet with no route to either address still loops until its TTL ends, and one whose source has a blackhole route is dropped.
