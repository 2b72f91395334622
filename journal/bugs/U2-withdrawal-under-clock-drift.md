# U2: a filter leaves `ready` without a fault (partly fixed)

**Found by:** continuous integration.

**Symptom:** A filter left `ready` in four runs. None lost a packet.

| Run | Stall that the lab recorded | Other evidence |
|---|---|---|
| `test_fault_scenario[primary-failure]` on 435f729 | 74 ms | Compilers and five leaked nodes shared the machine |
| `test_rotations_under_load_lose_no_packet` on 8119387 | 51 ms | `test_clock_drift` was invalid in that run too |
| `test_clock_drift`, while no clock was drifting | None | An added delay of up to 49.6 ms at 1,550 packets per second |
| [`novagrid` on ad34af0](../cost-of-fixes.md#with-ad34af0) | None | An added delay of up to 253 ms, and a propagation of up to 121 ms |

**Reproduction:** A script stopped the lab, three trackers and four filters with SIGSTOP and continued them, each time in random order
over about 3 ms. The diagnostic of the first BFD packet that ended a filter's `ready` session gave the cause. Each cell counts the stalls,
of 10, that withdrew a filter.

| Stall, ms | 35 | 45 | 55 | 65 | 75 | 90 | 100 | 110 | 120 |
|---|---|---|---|---|---|---|---|---|---|
| 0.1.0 | 0 | 5 | 10 | 10 | 10 | 10 | 10 | 10 | 10 |
| bee88f8 | 0 | 8 | 10 | 10 | 10 | 10 | 10 | 10 | 10 |
| bb239c3 | 0 | 7 | 10 | 10 | 10 | 10 | 10 | 10 | 10 |
| With the fix | 0 | 0 | 0 | 0 | 0 | 0 | 4 | 10 | 10 |

So the withdrawals are no regression. When all sessions end together, the router briefly has no route: over the 90 stalls, the four builds
dropped 0, 64, 70 and 3 of about 37,000 players' packets.

**Cause:** Up to 90 ms, no health condition fired. Every withdrawal was a BFD timeout, four in five at the lab's router and the rest at the node.
Both use `BfdTransport`. It read its socket before applying a timeout, but a peer that was stalled too had sent nothing. The side that resumed
first thus counted its own stall as the peer's silence.

**Fix:** After a delay of its thread, a session waits one interval for the peer. The deferral exceeds neither the longest delay since the last packet
nor the detection time. Leases, heartbeats and the lab's checks are unchanged. A first version added up all delays. It was dropped because a busy
host delays a thread by 20 to 38 ms many times in a row, which could have taken the detection of a dead filter beyond the 100 ms that the checker allows.

**Cost:** A node that stalls while its router dies notices that up to one interval, 20 ms, later.

**Tests:** `BfdTransport.StallOfItsThreadDoesNotCountTowardTheDetectionTime` fails without the fix.
`StallDefersTheDetectionTimeoutWithinItsBounds` and `DeferralsOfRepeatedStallsDoNotAccumulate` check the bounds.

**Withdrawals that remain, and are required:**

| Stall | Measured with the fix | Reason |
|---|---|---|
| Everything, from about 100 ms | At 100 ms, 9 of 10 withdrawals were the node's own | The lease ends 120 ms after a poll, and polls are 20 ms apart. With a 10% slow clock and 100 ms for the router, that uses 233 of the promised 250 ms. |
| One filter, from 40 ms | 0, 2, 7 and 8 of 8 stalls at 35, 45, 55 and 65 ms | A running router must notice a paused filter within 60 ms of its last packet |
| The router, from 40 ms | 0, 5, 8 and 8 of 8 | A running node must leave a silent `next_hop` in the same time |

A host that deschedules a single virtual CPU causes the last two. Real-time threads on six CPUs of a busy machine recorded about 120 delays of 20 to 40 ms
in 47 minutes, and the longest ones were not common to all six. Such a run is still invalid, so the three scenario tests keep their marks. To decide it,
the checker would have to treat a measured stall as a declared pause of the nodes on that CPU: permit a withdrawal only during it, require the return to
`ready`, and check every packet as before. That is not implemented.

**Still unexplained:** the two runs without a recorded stall, whose logs were not kept. The delays in `novagrid` exceed the lease and the 150 ms timeout
of a worker, and the lab does not see a thread that waits for a busy CPU. A `novagrid` of 60 s with three filters, at scale 0.13 on six cores of a shared
machine, ran alternately on two builds. All runs passed without a withdrawal, and show no regression at that size:

| Build | Added delay p99, ms | Longest added delay, ms |
|---|---|---|
| bee88f8 | 4.6, 4.7, 33.8 | 13, 22, 116 |
| bb239c3 | 4.7, 4.6, 3.8 | 16, 16, 12 |
