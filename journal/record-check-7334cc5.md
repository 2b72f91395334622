# Record check of 7334cc5: the core and the rules

A model tester (batches) repeated the [check of de4737b](record-check-de4737b.md) with the fresh seed 60413, on unchanged nodes and 4 cores of a shared machine.
The IDs are those of the list of promises for release 0.1.0. "Held" means no violation in these samples; the README's known issues still apply.

The 7 runs took 462 s, and had 1.71 million packets and 34,371 requests. The faults included 103 kills, 37 pauses, 42 cuts, 26 stalled threads and 12 stops.
The checker detected only 29 of 31 mutations, so its self-test failed. Of the other two, it detected stale local reads in another run's record,
and late expiry once every listing was mutated instead of every third.

Three violations had no known explanation. A `ready` filter's two lost packets were sent 46 ms, and a failed join's last mirrored packet 5 ms, before the harness
had finished removing the queue of that node's link. That removal also loses packets without any node, so it is the probable cause, but the record does not prove it.

## Verdicts

| Promise | Verdict | Samples and remarks |
|---|---|---|
| R2, R8, R10, R13, R17 rule requests fit one serial order | held | 11,925 replies and 3,235 applied changes |
| R9 the history names each version's change | held in the record; **broken in a directed case** | See below |
| A `request_id` applies once | held in the record; **broken in a directed case** | 275 repetitions; see below |
| R9 a rollback restores the earlier policy | held | 290; another 23 got 404 |
| A change with 503 applies before the next success, or never | held | 7 applied after a 503, and 77 without a reply |
| A1 a refusal changes nothing | held | All applied changes |
| B9, R1, R14 versions never go back; one content each | held | 25,168 packets, 7,236 statuses, 1,169 reads of a version |
| R8 ready filters run a confirmed change | held | 20,603 packets, 11,902 statuses |
| B9, B10, R3 no refused or mixed set runs | held | 466 pushes, 75,916 packets |
| B1, C1, O8 upgrades lose nothing | held | 1 upgrade to the same build |
| B6, B7, C7 sessions are forwarded | held within limits 1 and 2, but for the 2 packets above; **as the brief words them, limit 2 breaks them** | 943,874 packets; 252 drops at a cut-off filter while none was `ready`. Not evaluated: 2,914 sent to a failed node, 157 by a withdrawn route, and 22,066 while no filter survived. |
| B6, B13 joins get a session | **broken** (known issue) | 41 of 9,553: 40 mirrored to a failed or cut-off tracker, and the one above |
| B8, C4, A3 `ready` is verified and current; equal digests | held | 11,902; 14,741 |
| B11, A9 nothing is evicted; imports and exports | held | 311 and 187. A full table: not sampled. |
| B12, C2, C9 no early expiry | held | 50,360 look-ups; 54,068 probes, with 18 drops under limit 2. Clock faults: not sampled. |
| B13, C3 sessions expire in time, and do not return | held | 666; 5,321 |
| B3, F2, F4, R4, R6 no leaks | held | 52,183 half-open, 46,423 blocked, 3,561 periods of a budget |
| F1, F6 handshakes and provisional flows | held | 30,640; 24,892 |
| C5, C6, C14 failover and recovery | held | Every run recovered. A tracker with a failed mirror stayed out for the documented 30 s. |
| O6 warm starts | held | 76 |
| A8 history | held | 21,567 starts, 4,876 ends and 3,307 ranges |
| A4, A11, N1, N3, O5, O7 | held | All requests, log lines and packets; 94; 12; 4 |
| B2, B4, B5, B14, C8, C10 to C13, C15 to C19, N9, O9, R5, R7, R11's counts, R12, R15, R16, R18, and all others | not sampled | |

## Directed cases on the same build

- The case of [closing-3](bugs/closing-3-change-log-of-a-discarded-batch.md) passed 24 of 24 trials.
- **Its symptoms remain by another path.** A briefly isolated primary gets a change, and its successor confirms the same change for another client.
  The former primary's history then names the first client. Once that node is the primary again, the confirmed `request_id` applies a second time and overwrites a later change.
  That showed in 9 of 10 trials, in 5 of 5 before the fix, and in none of 5 without the first request.
  By the code, `RuleLibrary::fetch_content` reuses a held set of equal version and content from another view, with its change log.
- The fix has a cost. After a failover with a voter and half of the filters down, an invalid edit or one that changes nothing gets 503 after 25 s, and so does a repeated `request_id`.
  Before, the first two got their answers in about 1 s. Edits resume when either node returns.
- Another 3,328 rule requests through failovers and partitions with two filters broke no promise about rules.
- Beside nodes of release 0.1.0, 40 failovers, half of them with one of two filters down, lost none of 401 confirmed edits.
