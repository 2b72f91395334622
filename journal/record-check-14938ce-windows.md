# Record check of 14938ce, and review of five fixes

A model tester (windows) repeated the [check of f0971ee](record-check-f0971ee.md) with the same harness and checker, on 3 cores per run.
The 8 runs had 3.05 million packets and 42,582 requests. Faults came alone, in twos, threes and groups, and during upgrades: 57 kills, 88 stops, 29 pauses
and 60 cuts or lossy links. One run had no faults after 27 s, because the harness cannot limit an IPv6 link; another repeats it without slow links.

| Promise | Verdict | Samples and remarks |
|---|---|---|
| B1, B6 to B8, C1 sessions are forwarded | held | 1.83 million packets. Not evaluated: 839 sent to a failed node. |
| B12, C2, C9 no early expiry | held | 121,992 probes, 176,720 look-ups |
| B3, B13 no expired session returns without a packet | held | 18,809 |
| B8, C4 `ready` is current | held | 25,356 |
| B9, B10, R1, R2, R8 to R10, R13, R14 rules | held | 1,444 changes, 192 rollbacks, 436 refused pushes |
| B3, F2, F4, R4, R6 no leaks | held | 198,552 |
| A1, A3, A4, A9, A11 status codes, digests, imports, logs | held | 28,987 digests, 681 imports |
| B6, C5 joins get a session | **broken** (known issue) | 20 of 20,113 were late or got none: 19 at an isolated tracker, 1 as the harness removed a link's queue |
| A8 last packet in the history | **broken** ([transfers-2](bugs/transfers-2-last-packet-at-a-cut-off-filter.md)) | 2 of 11,477 ranges start 5 s late. One filter was cut off, the other paused. |
| A8 one row per session | held; 2 reports explained | 41,551. Both clients sent a packet after 8.1 s of a 3 s timeout, just before the expiry, which started a second row. |
| C3 expiry bound | held from the last fault; 1 report | 583. A voter and two of three filters were stopped, so an insert waited 2.6 s (known issue). The session was live 8.1 s after its last packet. |

## Directed cases

| Change | Cases | Result |
|---|---|---|
| 8ad7eef | The cases of transfers-1 | 7.5 to 10.8 s and 20 to 25 MB in 5 runs; 7.6 s and 17 MB without a fault |
| 8ad7eef | Connection resets, 3% loss, repeated pauses, a stall of 4 s, several donors, 5 Mbit/s | Verified in 8 of 8 runs. Six pauses of 0.6 s cost most: 30 MB. |
| 83375cf | Links as files, directories and the cluster directory; dangling links; finished and interrupted rotations | Every restore was complete. New: [windows-1](bugs/windows-1-backup-replaces-a-link.md) and [windows-2](bugs/windows-2-new-hash-keys-delete-the-webhook.md), both older than this change. |
| c1bfb1b | Four changes without a quorum, twice | All had the new message, and took effect. Two changes that failed with "no primary answered" did not. |
| 359aaf3 | Modes set just after a first start and after a tracker's replacement, 5 runs | No extra period. Times were within the documented 1 s; a mode that lasted 39 ms was omitted. |
| 9e1686b | A paused tracker resumes with handshakes, and loads for 7 to 27 s | 3,000 of 3,000 silent clients got a session |
| 9e1686b | The same, but the sessions expire during its pause or during a cut of its load | No revival in 4 runs, which were not repeated without the fix |
| 9e1686b | The only running filter reloads for 18 s, and only it sees packets of sessions with a timeout of 3 s | 2,083 of 2,083 probes were forwarded |
