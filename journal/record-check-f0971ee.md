# Record check of f0971ee

A model tester (transfers) ran unchanged nodes as separate processes behind a model of a BFD router, on 4 cores of a shared machine. A separate checker
compared the record with the promises, whose IDs are those of the list for release 0.1.0. "Held" means no violation in these samples.

The 13 runs had 4.4 million packets and 56,126 requests, with 3 or 4 trackers, 2 or 3 voters, 2 to 4 filters and up to 1 million sessions. Faults came alone, in threes, in groups and
during upgrades: 142 kills, 112 pauses, 124 cuts or lossy links, 73 stops, 35 slow links and 17 stalled threads. Of these, 37 were aimed at a running snapshot.
One run had the faults behind K2, K3, K4, K6, K8, K14 and K26. The checker detected 17 of 18 mutations of a record; the other check, O16, had no sample.

| Promise | Verdict | Samples and remarks |
|---|---|---|
| B1, C1, O8 upgrades, drains, rehashes and pushes lose nothing | held | 9 complete upgrades to the same build under a flood of 10,000 packets/s, 5 of them in a run with faults |
| B6, B7, P1 sessions are forwarded | held within limits 1 and 2; **as the brief words them, limit 2 breaks them** | 2.25 million packets. 1,328 drops, all at a `degraded` filter while none was `ready`: it was cut off, reloading, or within 0.2 s of a heal. Not evaluated: 3,492 sent to a failed node before BFD noticed, 35 by a withdrawn route, and 45,082 while no filter had returned from its own fault. |
| B6, B13 joins get a session | **broken** (known issue) | 21,026. 6 silent clients got none because their tracker was isolated or killed, and 21 in the first 1.3 s of a dead mirror link. A full table refused 511. |
| B8, C4 `ready` is verified and current | held | 28,710 |
| B9, R1, R8, R14 versions never go back; one content each | held | 81,425 packets, 19,497 statuses, 2,483 reads |
| B10, R3, R13 refused sets never apply | held | 474 pushes, 201,838 packets |
| B11 nothing is evicted | held | Every node after every run, one of them with a full table; 436 exports |
| B12, C2, C9 no early expiry | held | 209,040 look-ups; 127,475 probes, with 86 drops under limit 2. Clock faults: not sampled. |
| B3, B13 no expired session returns | held as sampled | 17,383 sessions without packets. The known issue horizons-2 was not provoked. |
| C3 expiry bound | held | 1,182; see 3e83d64 below |
| B3, F2, F4, R4, R6 half-open, blocked, over budget | held | 134,558; 117,973; 8,514 |
| F1, F6 handshakes and provisional flows | held | 74,452; 148,712, of which 1 was lost just as the harness removed that link's queue |
| B5 catch-up under turnover | held at 1 million sessions; **slow: [transfers-1](bugs/transfers-1-repeated-snapshot-parts.md)** | No abort, hang or divergence. Full size: not sampled. |
| C5, C14 other filters stay `ready` | held for single faults | One was `degraded` for 0.12 s when a voter was paused 0.14 s after another had rejoined |
| C6, C7 recovery | held | Every run recovered. A tracker whose mirror link had failed stayed out for the documented 30 s. |
| C12, C13, O6 site kill, damaged files, warm starts | held in part | 104 warm starts. Loss of the page cache and failed writes: not sampled. |
| R2, R9, R10 edits, pushes, rollbacks | held | 1,676 changes, 221 rollbacks. A node that lacks the earlier policy still answers a rollback with 404. |
| A1, A3, A4, A11 status codes, digests, JSON logs | held | 56,126 requests, 39,054 digests, 28,377 lines |
| A8 history | **broken: [transfers-2](bugs/transfers-2-last-packet-at-a-cut-off-filter.md)** | 48,746 starts and 10,596 ends are right. 17 of 8,970 last-packet ranges are wrong: 14 start too late, and 3 end before a packet at a filter that then failed. |
| A9 imports | held | 911 |
| N1, N3, N9, O5, O7 | held | All packets; 221; 1; 73; 4. The known stops that break a quorum: not sampled. |
| B2, B4, C8, C10, C11, C15 to C19, O16, and all others | not sampled | |

## Directed cases

| Commit | Cases | Result |
|---|---|---|
| 4d3ec45 | Cuts, pauses, kills and stalls of the donor or the receiver during a snapshot | transfers-1 |
| d007ed0 | A snapshot over 1 or 2 Mbit/s with a queue of 20 s, which is removed after 25 s | Verified within 1 s in 3 of 3 runs |
| 3e83d64 | A filter reloads over a slow link that is cut or loses packets, while sessions of 3 s expire | No revival in 8 runs. In 2 it reported 13 and 80 refreshes without a packet, and sessions outlasted twice their timeout plus 2 s. The link was still slow, so P5 held. |
| ac4d3e6 | A tracker is paused for 4 to 12 s during 1,000 handshakes of silent clients | 4,999 of 5,000 got a session; about 30 per run only at the resume |
| ac4d3e6 | A push during the pause moves the service to a short class, and its sessions expire | No revival in 4 runs. The worker confirms the flows under its old rules, but the insert queue drops them. |

## Leads that nobody has confirmed

- In the last case, a worker with a long backlog could confirm the flows after its node has caught up but before it runs the new rules.
- A loading filter that gets its first packets within one timeout of the load's end may resubmit kept entries that expired during the load. Five of the 8 runs tried that.
- The repeated parts of transfers-1 may also prolong transfers from a donor that lacks CPU time.
- A view change gives up its own fetch after a stall of 1.5 s, whatever the loader's timeout is.
