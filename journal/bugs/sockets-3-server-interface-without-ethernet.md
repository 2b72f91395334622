# sockets-3: the mirror of a servers' interface without an Ethernet header makes no session (open)

**Found by:** a model tester (sockets). Release 0.1.0 has it too.

**Symptom:** `server_interface` is a TUN device, which like GRE, WireGuard and PPP carries bare IP packets. `create` and `divert` succeed, but none of
40 TCP and UDP clients gets a session; with a TAP device all do. The clients pass within the budgets. `seawall status` says that no tracker receives the
mirror, and `seawall coverage` exits with 1.

**Cause:** `tc mirred` adds no Ethernet header, so the VXLAN payload starts with the IP header. Trackers count the copies as `no_direction`.

**Fix:** None. `tc action vlan push_eth` could add the header, but the test kernel lacks that action, so the attempt could not run.

**Test:** `test_a_server_interface_without_an_ethernet_header_is_mirrored` is expected to fail.
