# sockets-2: with `rp_filter=1`, `divert` cuts off protected addresses on the nodes' link

**Found by:** a model tester (sockets). Release 0.1.0 has it too; it is a remainder of [connectors-1](connectors-1-strict-rp-filter.md).

**Symptom:** A node has an address in a protected prefix, directly on the nodes' link. After `divert`, none of 20 datagrams from that address reached
the Internet. Before it and after `restore`, all did.

**Cause:** The kernel's reverse look-up matches the diversion and finds `filters`. `allow_server_replies` relaxes the check only on `server_interface`.

**Fix:** `create` treats `node_interface` like `server_interface`: a strict check moves from the kernel's setting to nftables.

**Test:** `test_a_protected_node_address_passes_a_strict_reverse_path_check`.
