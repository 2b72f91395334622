# Without carrier, IPv4 looped over any third interface

**Found by:** a model tester (loops).

**Symptom:** The servers' link lost carrier, and the next matching route left by neither the uplink nor the nodes' link. The packets looped.

**Cause:** `create` set `ignore_routes_with_linkdown` on the servers' interface, for [probes-3](probes-3-server-link-without-carrier.md), and the guard of
[routes-1](routes-1-loop-without-carrier.md) knew two interfaces. A router cannot tell a backup route from one that loops.

**Fix:** The setting and the guard are gone, so the router forwards as in release 0.1.0. A macvlan device on the servers' interface has the setting
instead. `fib saddr type`, unlike `fib saddr oif`, respects it, so a probe is given that device's broadcast address as its source for one look-up in
the local table. No policy rule or covering route takes part.

**Rejected on paper:** `unreachable` copies of the servers' routes become stale, and then drop packets without a fault. A reverse path check over the
macvlan device needs a policy rule before the operator's, which is [loops-1](loops-1-rule-without-a-priority.md).

**Cost:** Without carrier, IPv4 no longer takes a backup route unless the operator configures that. Filters move to another router instead; see
[router-4](router-4-next-hop-cannot-forward.md). The device costs a hash look-up per packet from the servers, not measured, and makes an interface
without a unicast filter promiscuous.

**Test:** `test_a_server_link_without_carrier_causes_no_routing_loop` in `tests/interop/test_router_faults.py`. Its case of the nodes' link had expected
one packet at the gateway, and now expects none.
