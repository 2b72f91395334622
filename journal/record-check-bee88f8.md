# Record check of bee88f8: the core and the rules

A model tester (quorums) ran unchanged nodes as separate processes behind a model of a BFD router, on 4 cores of a shared machine. The harness is that of the
[check of f0971ee](record-check-f0971ee.md), with new rule clients and a check of their order. The IDs are those of the list of promises for release 0.1.0.
"Held" means no violation in these samples.

## The record

The 7 runs took 467 s, and had 1.81 million packets and 39,237 requests, with 100,000 sessions and a flood of 10,000 packets/s. Faults came alone, in threes and in groups:
102 kills, 32 pauses, 60 cuts, 31 stalled threads and 15 stops. Two runs, with 3 and 2 voters, aimed them at the primary, its pending set and the quorum. One had
the faults behind K2, K3, K4, K6, K8, K14 and K26.

Fifteen clients sent 18,120 rule requests to all nodes, by API and command. They shared 5 servers, 2 modes, 5 blocks and the policy. The requests were edits, pushes of files and of
older copies, repeated pushes, rollbacks, compare-and-swaps, retries with a `request_id`, dry runs and reads. Some clients disconnected early.

## The checker

The rule history proposes an order of the applied changes, and a sequential model of `docs/rule-commands.md` must reproduce their replies. Each read, refusal and unchanged
reply must then have a position that explains it and respects real time. The model has no changes that need confirmation; directed cases tested those.
It accepts a 404 for an earlier version, and any `server_count` after a retry or near a fault, because a repeated request gets the current count.

The checker detected 31 of 31 mutations of a record. They include one stale read, one read of a later change, one lost edit, one false refusal and an edit that applies twice.
It also rejects the real replies to `local=1` if they are labelled as current reads.

## Verdicts

| Promise | Verdict | Samples and remarks |
|---|---|---|
| R2, R8, R10, R13, R17 rule requests fit one serial order | held in the record; **broken by [quorums-3](bugs/quorums-3-concurrent-changes-skip-confirmation.md)** | 14,559 replies and 4,149 applied changes |
| R9 a rollback restores the earlier policy | held in the record; **broken by [quorums-1](bugs/quorums-1-rollback-to-an-abandoned-push.md)** | 411; another 25 got 404 |
| A change with 503 applies before the next success, or never | held in the record; **broken by [quorums-2](bugs/quorums-2-timed-out-edit-applies-late.md)** | 8 applied after a 503, and 121 without a reply |
| A1 a refusal changes nothing; a `request_id` applies once | held in the record; **broken by [quorums-4](bugs/quorums-4-refused-retry-takes-effect.md)** | 2,382 refusals; 358 repetitions |
| B9, R1, R14 versions never go back; one content each | held | 29,275 packets, 8,048 statuses, 1,400 reads of a version |
| R8 ready filters run a confirmed change | held | 25,181 packets, 13,468 statuses |
| B9, B10, R3 no refused or mixed set runs | held | 478 pushes, 80,392 packets |
| B1, C1, O8 upgrades lose nothing | held | 2 upgrades to the same build |
| B6, B7, C7 sessions are forwarded | held within limits 1 and 2; **as the brief words them, limit 2 breaks them** | 1.03 million packets; 213 drops at a cut-off filter while none was `ready`. Not evaluated: 2,724 sent to a failed node, 79 by a withdrawn route, and 27,141 while no filter survived. |
| B6, B13 joins get a session | **broken** | 42 of 10,596: 41 were mirrored to a failed or cut-off tracker (known issue), and 1 is [quorums-5](bugs/quorums-5-short-cut-loses-summaries.md) |
| B8, C4, A3 `ready` is verified and current; equal digests | held | 13,468; 16,301 |
| B11, A9 nothing is evicted; imports and exports | held | Every node after every run; 422 and 192. A full table: not sampled. |
| B12, C2, C9 no early expiry | held | 91,640 look-ups; 60,909 probes, with 21 drops under limit 2. Clock faults: not sampled. |
| B13, C3 sessions expire in time, and do not return | held | 927; 8,480 |
| B3, F2, F4, R4, R6 no leaks | held | 54,517 half-open, 47,702 blocked, 3,595 periods of a budget |
| F1, F6 handshakes and provisional flows | held | 31,463; 19,890 |
| C5, C6, C14 failover and recovery | held | Every run recovered, and every node then accepted an edit. A tracker with a failed mirror stayed out for the documented 30 s. |
| C12, O6 a kill of the whole site; warm starts | held in part | 72 warm starts. Loss of the page cache: not sampled. |
| A8 history | **broken: [quorums-6](bugs/quorums-6-last-packet-at-a-trackers-resume.md)** | 1 of 4,757 ranges; 25,004 starts and 5,977 ends are right. One client had two rows, after a packet 8.1 s into a 3 s timeout. |
| A4, A11, N1, N3, N9, O5, O7 | held | All requests, log lines and packets; 86; 1; 15; 6 |
| B2, B4, B5, B14, C8, C10, C11, C13, C15 to C19, R5, R7, R11's counts, R12, R15, R16, R18, and all others | not sampled | |

Reading the code led to quorums-1 to quorums-4, and directed cases showed them on the same programs.

An earlier campaign with other seeds, 1.48 million packets and 12,847 rule requests showed only limit 2, the known lost joins and
[transfers-2](bugs/transfers-2-last-packet-at-a-cut-off-filter.md). Its one late BFD detection was the harness's error: the node still logged 22 ms after the
recorded start of its pause. The harness now waits for the stop.

A campaign on 9f6c79a, with 1.73 million packets and 17,297 rule requests, showed the same limit and lost joins. Four starts were missing from the history after
kills of every tracker (known issue), and 2 packets were lost as the harness removed their link's queue. One reply did not fit the model; it is the first lead.

## Leads that nobody has confirmed

- Seen once on 9f6c79a, just after an activation quorum returned: the history named a mode change as version 204, but its retry got version 205 and `changed: false`. The rules were right.
  Two batches may have had equal content and version but different change logs, of which `RuleLibrary::offer` keeps the first. Retries in one batch were right in 6 of 6 trials.
- A retried rollback may get 404 at a node that lacks the earlier content while its first attempt is pending, as in quorums-4.
- `refuse_hazards` passes a change that is invalid for the active set. If a pending edit makes it valid, it applies unchecked.
- A rule transfer requests its whole window again after 300 ms without a chunk, which may queue copies on a slow link.
- A timed block ends a fixed time after its acceptance, so a long wait for the activation may use it up.
