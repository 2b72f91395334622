# Without carrier, IPv4 looped over any third interface

**Found by:** a model tester (loops).

**Symptom:** The servers' link lost carrier, and the next matching route left by neither the uplink nor the nodes' link. The packets looped.

**Cause:** `create` set `ignore_routes_with_linkdown` on the servers' interface, for [probes-3](probes-3-server-link-without-carrier.md), and the guard of
[routes-1](routes-1-loop-without-carrier.md) knew two interfaces. A router cannot tell a backup route from one that loops.

**Fix:** The setting and the guard are gone, so the router forwards as in release 0.1.0.

**Tried and withdrawn:** A macvlan device on the servers' interface had the setting instead, so that probes could test carrier with `fib saddr type`.
See [carrier-1](carrier-1-router-in-a-user-namespace.md).

**Rejected on paper:** `unreachable` copies of the servers' routes become stale, and then drop packets without a fault. A reverse path check over the
macvlan device needs a policy rule before the operator's, which is [loops-1](loops-1-rule-without-a-priority.md).

**Cost:** Without carrier, IPv4 takes no backup route unless the operator configures that ([carrier-7](carrier-7-backup-route-without-carrier.md)), and probes
still return ([probes-3](probes-3-server-link-without-carrier.md)).

**Test:** `test_no_covering_route_loops_packets_without_carrier` in `tests/interop/test_router_faults.py`.
