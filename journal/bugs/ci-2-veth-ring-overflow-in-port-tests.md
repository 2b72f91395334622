# ci-2: a test of AF_XDP over veth lost packets on busy cores

**Found by:** continuous integration, on 4335c10.

**Symptom:** `SlowPortsShareOneFlowAndReceiveEachPacketOnce` received 80,526 of 100,000 packets by AF_XDP. The count overstates the loss: after one missing packet
the test waits for its deadline, sends the remaining bursts at once and stops its readers.

**Cause:** The test's link dropped packets before XDP saw them. With XDP, veth receives through a ring of 256 entries. Its NAPI poll normally runs within each send.
If the poll is delayed, a burst overflows the ring, and a sender without a qdisc drops the rest.

In ten reproduced failures, the 1 to 932 missing packets equalled the sending interface's `tx_dropped`, which once counted two more. The receiving interface counted no drop.
Packets that a kernel timer sends on the link trigger the delay, presumably by leaving the poll to `ksoftirqd` on another, busy core.
The CI run recorded no counters; IPv6 router solicitations and MLD reports are the likely trigger there.

**Fix:** `VethTest` gives the sending interface a `pfifo` qdisc, as the lab does. The test's body is unchanged, and so is the product.

**Test:** Failures of that test, 8 or more copies at once on five busy cores:

| Condition | Without the qdisc | With it |
|---|---|---|
| ARP retransmissions every 10 ms for four absent neighbours | 6 of 96 | 0 of 92 |
| Threaded NAPI | 4 of 40 | 0 of 42 |
| `gro_flush_timeout` of 20 ms for 0.3 s | 6 of 6, with 65,577 to 75,184 packets | 0 of 6 |

Busy loops alone (114 runs), migrating the sender (202) and a second sending process (36) did not reproduce it.
