# Record check of cb35fd6: the core and the rules

A model tester (forced) ran unchanged nodes as separate processes behind a model of a BFD router, on 4 cores of a shared machine. The harness and the checker are those of the
[check of bee88f8](record-check-bee88f8.md), with a new seed. The IDs are those of the list of promises for release 0.1.0. "Held" means no violation in these samples.

## The record

The 7 runs took 465 s, and had 1.79 million packets and 37,024 requests, with 104 kills, 51 pauses, 56 cuts, 33 stalled threads and 13 stops.
One run had the faults behind K2, K3, K4, K6, K8, K14 and K26. The checker detected 31 of 31 mutations of a record.

## Verdicts

| Promise | Verdict | Samples and remarks |
|---|---|---|
| R1, R2, R9, R10, R13 one change per version, as its reply says | **broken**, see below | 3 of 7,409 checks of a version and 2 of 3,716 changes, in one event |
| R8, R10, R13, R17 reads and refusals fit one serial order | held | 13,220 |
| A1, R10 a refusal changes nothing; a change applies once, and not late | held | 3,716 changes, 310 repetitions, 89 applied without a reply |
| B9, R1, R14 versions never go back; one content each | held | 30,174 packets, 7,788 statuses, 1,364 reads of a version |
| R8 ready filters run a confirmed change | held | 23,633 packets, 12,899 statuses |
| B9, B10, R3 no refused or mixed set runs | held | 448 pushes, 80,080 packets |
| B1, C1, O8 upgrades lose nothing | held | 1 upgrade to the same build |
| B6, B7, C7 sessions are forwarded | held within limits 1 and 2; **as the brief words them, limit 2 breaks them** | 1.01 million packets; 1,292 drops at a cut-off filter while none was `ready`. Not evaluated: 2,937 sent to a failed node, 48 by a withdrawn route, and 24,665 while no filter survived. |
| B6, B13 joins get a session | **broken** | 55 of 10,789, all mirrored to a failed or cut-off tracker (known issue) |
| B8, C4, A3 `ready` is verified and current; equal digests | held | 12,899; 16,086 |
| B11, A9 imports and exports are exact | held | 379 and 198. A full table: not sampled. |
| B12, C2, C9 no early expiry | held | 75,430 look-ups; 58,831 probes, with 44 drops under limit 2. Clock faults: not sampled. |
| B13, C3 sessions expire in time, and do not return | held | 769; 6,451 |
| B3, F2, F4, R4, R6 no leaks | held | 56,822 half-open, 46,912 blocked, 3,582 periods of a budget |
| F1, F6 handshakes and provisional flows | held | 31,831; 23,118 |
| C5, C6, C14 failover and recovery | held, except for one event at a stall, see below | 44 changes of health. A tracker with a failed mirror stayed out for the documented 30 s. |
| C12, O6 a kill of the whole site; warm starts | held in part | 76 warm starts. Loss of the page cache: not sampled. |
| A8 history | **broken: [transfers-2](bugs/transfers-2-last-packet-at-a-cut-off-filter.md)** | 1 of 3,790 ranges; 22,904 starts and 5,230 ends are right |
| A4, A11, N1, N3, O5, O7 | held | All requests, log lines and packets; 93; 13; 3 |
| All others | not sampled | |

## Violations that the checker did not explain

- Two voters were cut off from the third and from all filters for 3.6 s. The history then listed changes A, B and C as versions 379 to 381, but the replies gave those versions
  to B, C and D, which sets the same mode as A. A's retry also got 379, and the history lacks D. Both orders give the same rules. This is the symptom of
  [closing-3](bugs/closing-3-change-log-of-a-discarded-batch.md). Whether the first batch was dropped in an unwitnessed view, as there, or replaced while pending was not determined.
- The router saw one filter as `degraded` without a fault. The harness stalled for 46 ms at that moment, and that filter logged a wake-up that was 48 ms late,
  so the shared machine is the probable cause.

Directed cases on the same programs showed [forced-1](bugs/forced-1-forced-upgrade-drains-the-only-routed-filter.md) and
[forced-2](bugs/forced-2-removal-of-a-shared-address-skips-confirmation.md).
