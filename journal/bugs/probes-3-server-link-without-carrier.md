# A router returned forwarding probes while its servers' link had no carrier (open)

**Found by:** a model tester (probes).

**Symptom:** Filters moved to such a router when BIRD stopped on `next_hop`, and 99% was lost. They also stayed with such a `next_hop` after its
BIRD was stopped, if the other router lacked the first prefix; that was a regression of [clients-2](clients-2-next-hop-without-bird.md).

**Cause:** The connected route remains as `linkdown`, and passed the `fib` check. The tests had only set the link administratively down.

**Tried and withdrawn:** `tunnels create` sets `ignore_routes_with_linkdown` on the servers' interface. The look-up of nftables is written to ignore that, and the
kernel's reverse path check is not, so probes get a mark whose policy rules give that check the main table without its default route. The two
cases lose 0 of 10,705 packets, and 109 in the 60 ms of BFD.

**Cost:** Three IPv4 policy rules, shared with [probes-1](probes-1-next-hop-without-uplink.md). Without carrier, IPv4 packets for the servers follow
the next matching route. A default route looped them until [routes-1](routes-1-loop-without-carrier.md).

**Test:** `test_a_probe_returns_only_while_the_server_link_has_carrier` in `tests/interop/test_router_faults.py`.

**Still open:** That fix caused [loops-2](loops-2-loop-over-another-interface.md), and its replacement, a macvlan device, caused
[carrier-1](carrier-1-router-in-a-user-namespace.md), carrier-4 and carrier-5. The test is marked as expected to fail.
