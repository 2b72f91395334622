# Record check of 361811b: the core and the rules

A model tester (tallies) ran unchanged nodes as separate processes, each in a network namespace behind a model of a BFD router, on 4 cores of a shared machine.
The seed was 48817. The IDs are those of the list of promises for release 0.1.0. "Held" means no violation in these samples; the README's known issues still apply.

## The record and its checker

The 7 runs and one directed case took 402 s, and had 1.29 million packets and 20,368 requests, with a flood of 10,000 packets/s. Six runs began with 100,000 sessions, and one
filled and turned over a table of 60,000. The faults were 63 kills, 27 pauses, 56 cuts, 28 stops, 4 stalled threads, 6 deletions of files and a full disk. Nodes returned warm, cold, and with empty
or old disks. One run had the faults behind K2, K3, K4, K6, K8, K14, K26, disks-5 and api-3, and one had two voters and two routers.

Seven clients sent pushes, rollbacks, server edits, modes, blocks, compare-and-swaps and retries to all nodes, and four read the rules. The checker orders the changes by the versions in their replies,
and each read, refusal and unchanged reply must fit that order and real time. It accepts any 404 of a rollback. It detected 27 of 27 mutations of a record, among them one dropped packet,
one lost edit, one stale read and an edit that applies twice.

## Verdicts

| Promise | Verdict | Samples and remarks |
|---|---|---|
| B6, B7, C1 sessions are forwarded | held within limits 1 and 2; **as the brief words them, limit 2 breaks them** | 627,454 packets. While no filter was `ready`, a cut-off one dropped 260 packets of new sessions, and one with a stalled replication thread 153 (below). Not evaluated: 1,801 sent to a failed node, 49 by a withdrawn route, and 31,747 while no filter survived. |
| B6, B13 joins get a session | **broken** (known issue) | 39 of 316 that were mirrored to a failed or cut-off tracker; none of the other 5,937 |
| B1 upgrades lose nothing | held | 1 upgrade to the same build |
| B8, C4, A3 `ready` is verified and current; equal digests | held | 8,131; 10,654 |
| B7, B11 nothing is lost or evicted | held | Every node's table after every run, including the full one |
| A9 imports and exports | held; **broken on bb239c3 by [tallies-1](bugs/tallies-1-import-confirms-local-entries.md)** | 174 and 130. With its fix, that case lost no confirmed session in 6 trials. |
| B12, C2, C9 no early expiry | held | 29,090 probes, with FIN and RST. Clock faults: not sampled. |
| B13, C3 sessions expire in time, and do not return | held | 220; 621 |
| B9, R1, R14 versions never go back; one content each | held | 27,737 packets, 5,195 statuses, 3,979 reads |
| B9, B10, R3 no refused or mixed set runs | held | 94 pushes, 64,916 packets |
| R2, R10, R13, R17, A1 rule requests fit one serial order | held | 1,599 changes, 3,695 reads, 282 refusals, 137 compare-and-swaps, 67 unknown outcomes. Changes that need confirmation: not sampled. |
| A `request_id` applies once | held | 180 repetitions |
| R8 ready filters run a confirmed change | held | 20,894 packets, 8,131 statuses |
| R9 rollbacks; the history's authors | held | 103; 18,253 |
| B3, F2, F4, R4, R6 no leaks | held | 39,776 half-open, 34,645 blocked, 2,521 periods of a budget |
| F1, F6 handshakes and provisional flows | held | 24,169; 40,761 |
| C5, C6, C14, R18 failover and recovery | held | 47 recoveries; every node then accepted an edit |
| A8 history | held in the record; **broken by [tallies-2](bugs/tallies-2-last-packet-at-a-crashed-node.md)** | 17,168 starts, 3,433 ends and 2,646 ranges |
| A4, A11, N1, N3, O5, O7, O16 | held | All requests, log lines and packets; 82; 28; 4; 1,255 |
| B2, B4, B5, B14, C8, C10 to C12, C15 to C19, and all others | not sampled | C7 and C13 had their faults, but no check of their own |

A filter whose replication thread hangs stays `degraded`. Once no filter is `ready`, routers use it beside current ones, and it drops the sessions since its stall. The checker first reported
this as a violation. It repeated in 2 of 2 directed trials and on bee88f8, and not with the whole process paused. The simulator counts such a filter as reaching no node, so this record lists it under limit 2.

## Other runs

A campaign and 15 further runs on bb239c3 led to tallies-1 and tallies-2. They added TCP resets, dropped large packets, descriptor limits, kills during a start, swapped timeout classes and 3 million sessions.
Their other reports were these:

- Errors of the harness, since corrected: no receiver at the second router, a descriptor limit during a start, a late SIGSTOP, and a probe of a killed filter that counted as an expiry.
- Two clients had two history rows, after a packet just before their expiry. The checker now accepts that.
- Swapping a service's class about every second delayed expiry, as each move restarts the timeout. No session expired early.
- With 3 million sessions, two recoveries took 5.5 and 7.4 s.
- Once, on overloaded cores, a filter that lost its link to `next_hop` lost the other router's packets for 0.23 s. Six such cuts on idle cores lost none beyond the detection time.

Link delays were not tried, because the kernel lacks `netem`. Nor were forced recoveries, or any other cause of a divergence.
