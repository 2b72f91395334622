# AF_XDP kept sending to the next hop's old MAC address

**Found by:** a model tester (players).

**Symptom:** With `xdp_interface`, the next hop announced a new MAC address by ARP, and every session lost 120 to 140 ms of packets. With sockets
nothing was lost. The failover of a floating `next_hop` changes the same neighbour entry.

**Cause:** `XdpSender` cached the kernel's neighbour entry for 200 ms.

**Fix:** Before each batch, `NeighbourMonitor` reads the kernel's netlink notifications, and the sender resolves the entry again if one concerns it
or some were lost. A thread that passed them on would leave a delay that depends on the scheduler. In the tester's case no flow loses a packet.

**Cost:** One netlink socket per worker, and one non-blocking `recv` per batch; the effect on throughput was not measured. One batch goes by socket
after each notification about the next hop.

**Test:** `XdpPortTest.FollowsAChangeOfTheNeighboursMacAddressWithTheNextBatch` failed before the fix. No failover between two routers was run.
