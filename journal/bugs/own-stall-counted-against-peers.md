# A node counted its own stall against its peers

**Found by:** the CI, whose host pauses all cores for about 100 ms, and a model tester's review (review-7, review-9).

**Symptom:** After a stall of 110 ms, new sessions waited 140 ms more, so they were over 250 ms late. Every BFD session went down, so packets and mirror
copies had no route. Trackers exchanged their flows' owners, and longer stalls changed the view.

**Cause:** Each timeout ran on through the stall, and was evaluated before the input that had waited.

| Timeout | Fix |
|---|---|
| A peer is unreachable, a primary is silent, or has no backup | `Clock` leaves out this thread's last stall, if it was under 1 s. That equals a delay of the peer's last message, which the protocol must tolerate anyway. |
| Polls after a silence are distrusted for 140 ms | A poll's send time bounds its delay, whatever the clocks' offset. One that is under 100 ms late ends the distrust. |
| A tracker that is not `ready` owns no flows | It keeps them for 250 ms |
| A filter that returns waits for the others, and counts as flapping | Not if its lease ended in its own stall |
| The router's BFD packets | The timeout is deferred by the whole stall, not by at most 60 ms. The lab's router shares this code. |
| The lease and the workers' heartbeats, which the BFD thread reads before their threads have run | At a single site it stays silent for up to 10 ms. The router cannot tell that from a longer stall, and gets no `Up` from an unhealthy node. |

The lease itself must count the stall: the node cannot know that the others stalled too, and P1 rests on it.

**Results:** On the real clock, with all cores stalled for 90 to 140 ms about every 2 s, and at most 2.3% steal time:

| Scenario | Build | Seed | Removals of a filter | Packets dropped | Disconnected | Propagation, p99 and maximum, ms |
|---|---|---|---|---|---|---|
| `smoke`, whose faults cause 5 removals | Before | 11 | 57 | 63 | 0 | 131, 301 |
| | All but the first two rows' changes to `PeerTable` | 31 | 5 | 0 | 0 | 129, 266 |
| | After | 11, 31 | 5, 5 | 0, 0 | 0, 0 | 4 and 6; 140 and 147 |
| `three-sites-small` | Before | 11 | 87 | 1,063 | 103 | 201, 3,570 |
| | After | 11, 31 | 73, 111 | 0, 0 | 29, 11 | 172 and 168; 3,750 and 3,590 |

Seed 11 of "After" preceded the trackers' 250 ms and the changes for distant sites.

**What failed:** The silence was first applied between sites too. No lease returns within 10 ms there, and filters that lacked the batches in flight stayed in use
for that much longer: 6 probes were dropped after stalls of 150 to 300 ms, against 2.

**Test:** `ReadinessTest.Stall*`, `FiltersAreReadyOneRoundTripAfterAStall`, `OnlyALongLapseOfATrackersLeaseMovesItsFlows`, `PeerTableTest.*Poll*` and `WithdrawalDeferralTest.*`.

**Cost:** A peer that dies during a node's stall is noticed up to 150 ms after it instead of at once. A router with slow BFD timers learns of a resumed filter's lapse up to 10 ms later.
If a filter dies just before a stall, the lab's router uses it for 20 ms after that stall, which the checker counted as violations in one run.

**What remains:**

- Between sites, a stall that outlasts the lease takes every filter out of `ready` for a round trip. If a site is cut off then, its `degraded` filters get packets of newer sessions.
- In the lab, a site whose only tracker is not `ready` has its mirror moved to another site, which a real router would not do. That probably splits the handshakes that then need 0.5 or 3.5 s.
