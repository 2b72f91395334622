# K25: a firewall reload opened the router's tunnels

**Found by** a review of the documented limits.

**How it showed.** After `nft flush ruleset`, a VXLAN packet from the Internet to an address of the router reached a server past the filters, until `tunnels create`.

**Cause.** The only guard was the nftables chain `tunnel_input`.

**Fix.** `create` and `divert` also attach a classic BPF program with `tc` to each uplink and server interface. It drops UDP to port 4789 of a local address with the VNI 1 or 2, also behind IP options,
and a first fragment that ends before the VNI.

| Rejected | Why |
|---|---|
| A table with the flag `owner` | It needs a process that stays, and a saved `nft list ruleset` would contain it |
| A policy rule | The table `local` precedes every rule, and no rule matches a VNI |
| Marking packets on the nodes' link, and dropping the rest in the tunnel | The loss of the marking filter would drop all traffic |

**Test.** `test_only_nodes_can_send_through_the_tunnel_after_a_firewall_reload`.

**Cost.** About 8 BPF instructions for a UDP packet to another port; not measured. Each uplink gets a `clsact` qdisc, so a later `tc qdisc add` there must become `tc qdisc replace`.

**Still open** between a flush and `create`: interfaces that the settings do not list, addresses added since `create`, a hypervisor's tunnel, the chain `node_ports` and the drop of forged protected sources.
