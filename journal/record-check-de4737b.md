# Record check of de4737b: the core and the rules

A model tester (closing) repeated the [check of bee88f8](record-check-bee88f8.md) with the fresh seed 91227, on unchanged nodes and 4 cores of a shared machine.
The IDs are those of the list of promises for release 0.1.0. "Held" means no violation in these samples; the README's known issues still apply.

The 7 runs took 459 s, and had 1.75 million packets and 38,995 requests. The faults included 101 kills, 28 pauses, 47 cuts, 35 stalled threads and 19 stops.
Every run was valid, and the checker detected 31 of 31 mutations. Three violations had no known explanation. They come from one failover, and are
[closing-3](bugs/closing-3-change-log-of-a-discarded-batch.md), which resembles the first lead of the earlier check.

## Verdicts

| Promise | Verdict | Samples and remarks |
|---|---|---|
| R2, R8, R10, R13, R17 rule requests fit one serial order | held | 14,314 replies and 4,050 applied changes. Changes that need confirmation: not sampled. |
| R9 the history names each version's change | **broken: closing-3** | 2 replies disagreed with it |
| A `request_id` applies once | held in the record; **broken by closing-3** | 359 repetitions |
| R9 a rollback restores the earlier policy | held | 395; another 12 got 404 |
| A change with 503 applies before the next success, or never | held | Only 1 applied after a 503, and 100 without a reply |
| A1 a refusal changes nothing | held | All applied changes |
| B9, R1, R14 versions never go back; one content each | held | 30,017 packets, 7,886 statuses, 1,383 reads of a version |
| R8 ready filters run a confirmed change | held | 25,643 packets, 13,129 statuses |
| B9, B10, R3 no refused or mixed set runs | held | 516 pushes, 79,334 packets |
| B1, C1, O8 upgrades lose nothing | held | 2 upgrades to the same build, and the case below |
| B6, B7, C7 sessions are forwarded | held within limits 1 and 2; **as the brief words them, limit 2 breaks them** | 1.00 million packets; 287 drops at a cut-off filter while none was `ready`. Another 4 were in a link's 50 ms queue when the harness removed it. Not evaluated: 2,364 sent to a failed node, 25 by a withdrawn route, and 23,307 while no filter survived. |
| B6, B13 joins get a session | **broken** (known issue) | 48 of 10,441, all mirrored to a failed or cut-off tracker |
| B8, C4, A3 `ready` is verified and current; equal digests | held | 13,129; 16,041 |
| B11, A9 nothing is evicted; imports and exports | held | 365 and 188. A full table: not sampled. |
| B12, C2, C9 no early expiry | held | 91,980 look-ups; 56,153 probes, with 46 drops under limit 2. Clock faults: not sampled. |
| B13, C3 sessions expire in time, and do not return | held | 957; 7,085 |
| B3, F2, F4, R4, R6 no leaks | held | 49,978 half-open, 47,910 blocked, 3,648 periods of a budget |
| F1, F6 handshakes and provisional flows | held | 31,155; 20,211 |
| C5, C6, C14 failover and recovery | held | Every run recovered. A tracker with a failed mirror stayed out for the documented 30 s. |
| O6 warm starts | held | 82 |
| A8 history | held | 25,287 starts, 6,334 ends and 4,584 ranges. One client had two rows, after a packet beyond its idle timeout. |
| A4, A11, N1, N3, N9, O5, O7 | held | All requests, log lines and packets; 80; 2; 19; 3 |
| O9 a rollback restores the earlier builds | not in the record; **broken by [closing-1](bugs/closing-1-skipped-node-returns-upgraded.md) and [closing-2](bugs/closing-2-node-added-during-a-rollback.md)** | Directed cases |
| B2, B4, B5, B14, C8, C10 to C13, C15 to C19, R5, R7, R11's counts, R12, R15, R16, R18, and all others | not sampled | |

## Directed cases on the same build

- An upgrade from release 0.1.0, a rollback, a rollback of a partial upgrade and another upgrade, with three interruptions, lost none of 104,052 packets.
  They kept all 60,000 imported sessions and 107 edits.
- The case of [handshakes-1](bugs/handshakes-1-warm-restart-deletes-extra-sessions.md) lost no probe, also with three restarts and a 3 s timeout.
- In three cases, none of 200 expired sessions returned after warm restarts of a filter and of the site. In two they had been extra sessions, and in two they expired while that filter was down.
- The cases of [quorums-1](bugs/quorums-1-rollback-to-an-abandoned-push.md) and options-2 passed.
