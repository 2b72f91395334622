# lobbies-2: with `rp_filter=1`, `create` drops bridged traffic between servers or nodes

**Found by:** a model tester (lobbies). It is a regression of the fixes of [connectors-1](connectors-1-strict-rp-filter.md) and, for the nodes' link,
[sockets-2](sockets-2-strict-check-on-the-node-link.md). Release 0.1.0 does not have it.

**Symptom:** `server_interface` or `node_interface` is a bridge, and the kernel has `br_netfilter`. Two hosts on that bridge use a private subnet
that the router has no route to. Before `create`, 20 of 20 datagrams between them arrived, and afterwards none. With `rp_filter=2`, all did.

**Cause:** The kernel checks only packets that it routes. `allow_server_replies` replaces that check with a `prerouting` rule, which
`br_netfilter` also applies to bridged packets.

**Fix:** The check runs after routing, as for [lobbies-3](lobbies-3-strict-check-ignores-iif-rules.md). It skips packets whose input and output
interfaces are equal, as those of a bridged packet are.

**Cost:** A packet that is routed back to its input interface gets only the loose check.

**Test:** Both cases of `test_create_keeps_bridged_traffic_of_a_private_subnet`, which show the bug where the kernel has `br_netfilter`.
