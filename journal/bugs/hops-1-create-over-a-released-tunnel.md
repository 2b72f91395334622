# `tunnels create` lost packets on a router that ran the files of release 0.1.0

**Found by:** a model developer, who followed the changelog's upgrade step under load.

**Symptom:** The first `create` lost up to 40 ms of the diverted traffic, 1 to 230 packets in 7 of 7 runs.

**Cause:** Setting the device's MAC address deleted the static neighbour entries of 0.1.0. Packets then waited for address resolution until
the next command, `arp off`, discarded them.

**Fix:** `arp off` comes first. 6 of 6 runs lose no packet.

**Cost:** None.

**Test:** `test_create_loses_no_packet_of_a_tunnel_from_release_0_1_0` in `tests/interop/test_router_faults.py`.
