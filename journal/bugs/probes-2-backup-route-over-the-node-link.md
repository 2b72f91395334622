# The router dropped sessions at the nodes' ports on a backup route

**Found by:** a model tester (probes).

**Symptom:** `next_hop` reached the servers through another router on the nodes' link. Sessions at port 7450 lost every packet; release
0.1.0 lost none.

**Cause:** The rules that close the nodes' ports had been extended to the filters' output, and matched only the output interface.

**Fix:** A packet for a protected address other than a tunnel address is exempt if its next hop is not its destination. nftables cannot
compare the two, so the rules look for a set that holds only one: the protected prefixes, or the link's own. A stale set can only drop too
much. The tester's case loses 0 of 1,453.

**Rejected on paper:** Exempting all protected destinations opens nodes inside a protected prefix. Dropping only for the link's prefixes opens
the nodes if `create` runs before the link has its addresses.

**Cost:** A node's protected address behind a gateway is taken for a server's.

**Test:** `test_a_backup_route_over_the_node_link_reaches_the_servers_and_no_node` in `tests/interop/test_router_faults.py`.

**Still open:** UDP port 4789 stays closed on that route: the other router trusts the nodes' link, and would decapsulate a packet for its own
protected address. A match on the VNI was rejected on paper, because a short first fragment hides it.
`test_a_backup_route_over_the_node_link_carries_port_4789` is marked as expected to fail. Unprotected destinations, such as the clients, stay closed
at all of the nodes' ports, as in 0.1.0.
