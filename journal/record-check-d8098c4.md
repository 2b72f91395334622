# Record checks of 5d781e5 and d8098c4

Unchanged nodes ran as separate processes behind a model of a BFD router, on a machine that other work shared. A separate checker compared the record
of packets and requests with the promises; it was not mutation-tested again. The IDs are those of the list of promises of release 0.1.0. "Held" means no
violation in these samples. The named finds have files in [bugs](bugs), which say whether they have been fixed since.

## 5d781e5

A model tester (replicas) recorded 26 runs with 8.4 million packets and about 1,270 faults, with 3 or 4 trackers, 2 to 4 filters, up to 3.6 million
sessions and idle timeouts of 1 to 3 s. Another 55 rounds tested for early expiry.

| Promise | Verdict | Samples and remarks |
|---|---|---|
| B1, C1 upgrade, drain, rehash, push and tracker fault lose nothing | held | Part of the next row; 4 complete upgrades beside faults |
| B6, B7, P1 a session is forwarded by every live filter | held within limit 2; B6 as the brief words it is broken by that documented limit | 4.66 million packets. 100 drops at a `degraded` filter that was cut off (11 of them within 140 ms of the heal) while none was `ready`. 362 others followed a cut of the `next_hop` link: 356 because the harness did not listen at the second router, 6 during the takeover (not analysed further) |
| B6, C5 joins get a session | broken (replicas-2; known issue) | 44,207 joins. About 1,200 misses in the five runs that filled the table; 7 beside a tracker fault, which match the known `SummariesSurviveTheTracker...` (one traced) |
| B8, P2, C4 `ready` is verified and current | held | 43,477 statuses |
| B9, P3, R1, R14 versions never go back; one content each | held | 173,000 packets and statuses; 3,709 reads |
| B10, R3, R13 refused sets never apply | held | 572 pushes, 523,646 packets |
| B11, P4, C11 nothing is evicted from a full table | held | All background sessions on all nodes after every run; 1,195 exports. The 5% reserve: not sampled |
| B12, P5, C2, C9 no early expiry | held | 338,092 probes (24 drops, all in the events of the second row) and all witness sessions. Clock faults: not sampled |
| C3 expiry within 2 timeouts + 2 s | held | 1,478 |
| B3, B13, P6, S4 no expired session returns | **broken: replicas-1** | 20,791 probes; 1 real, 2 from the harness |
| B3, P7, F2, F4, R6 half-open, blocked and over-budget traffic | held | 251,301; 199,721; 22,280 |
| B5, C8 catch-up under turnover and after long absences | held at up to 3.6 million sessions | No abort or hang. No divergence was logged, so C8 is not sampled |
| C5 failover while filters forward | held | One healthy filter `degraded` for 160 ms beside a slow tracker; other such events came from strace's overhead or a missing quorum |
| C6, C7 recovery; restart from one tracker | held | Every run recovered. 5 to 21 s after slow links (lead) |
| C10 timeout changes and class moves | held | 14 witness rounds with failovers |
| C12, O6, O18 site restarts keep the sessions | **broken: replicas-3**; otherwise held | 7 site stops, 4 site kills. Loss of the page cache: not sampled |
| C13 damaged files and failed writes | held | Full disks, 400 ms syncs, EIO at syncs, damage |
| C14 a slow subscriber never slows the log | held | No join missed beside 6 slow links; ticks ran at about 75% |
| C17 rejoin backoff | removed on purpose (CHANGELOG, journal/compound-faults.md); the promise of 0.1.0 no longer holds | Read, not run |
| B2, B4, C15, C16, C18, C19 | not sampled | |
| R2, R8, R9, R10, R17 edits, pushes, rollbacks, `request_id`, 503 | held, except for replicas-2 B | 2,608 changes; 1,836 adds; 344 compare-and-swaps; 281 rollbacks; 155 unknown outcomes |
| O5, O7 a stop is refused if the quorum needs the node | **broken: replicas-2** | All 239 stops in recorded runs exited with 0 |
| O10, O13, O16 removal and re-adding; capacity; drained filters | held | 2 raises; 275 probes |
| A3 equal versions have equal digests | held | 50,220 |
| A8 history | broken (replicas-1; lead) | 7 duplicate rows after tracker pauses, 4 from packets at the instant of expiry; 7 of 19,153 last-packet ranges wrong |
| A9 imports | **broken: replicas-4**; otherwise held | 2,700 imports |
| N1, N3, N9 | held | The one N1 report was forwarding probes, which the harness did not know yet; 622; 4 |

## d8098c4

A model tester (horizons) recorded three runs with 936,760 packets and 179 faults, and directed cases. Rows marked * are from 2e67a09.

| Promise | Verdict | Samples and remarks |
|---|---|---|
| B1, C1, P1 rolling upgrade and downgrade * | held | 36 restarts, 3 times to 0.1.0 and back, no violation. Memory files were kept, but every start was cold (table layout 1 against 3). A mixed cluster had 8 warm starts. |
| B6, B7, P1 sessions are forwarded | **broken: horizons-3**; in the random runs held within limit 2 | 476,109 packets. 10 drops at isolated `degraded` filters while none was `ready`, so B6 as the brief words it is broken by that limit. |
| B6, C5 joins get a session | **broken: horizons-1** | Random runs: 3,144, no miss. The mixed cluster *: 2 of 2,690 missed at tracker kills, which matches the known issue. |
| B3, B13, P6 no expired session returns | **broken: horizons-2** | Random runs: 1,026, none. The case of replicas-1 passes. |
| B12, C2, C9 no early expiry | held | 30,683; 1 drop in the event above. Clock faults: not sampled. |
| C3 expiry bound | not sampled | 1 sample |
| B8, C4 `ready` is current | held | 3,317 |
| B9, R1, R14 versions never go back | held | 22,432 packets, 2,763 statuses, 358 reads |
| B10, R3, R13 refused sets never apply | held | 60 pushes, 64,428 packets |
| B11 imported sessions are kept | held | Every node after every run; 92 exports. A full table: not sampled. |
| B3, F2, F4, R4, R6 half-open, blocked, over budget | held | 27,669; 20,001; 2,229. The mixed cluster *: 3 blocked packets passed at a filter that had just started as 0.1.0. |
| F1, F6 handshakes and provisional flows | held | 12,869; 14,665 |
| C5, C6, C7 failover and recovery | held | Every run recovered. 19 nodes: ready 0.2 s after a pause of 9 of them, 1.7 and 3.7 s after a restart of all. |
| C12, O6, O18 site restarts | held | 2 site stops, 1 site kill; the case of replicas-3 passes. Loss of the page cache: not sampled. |
| C13 full and slow disks | held | 2 full disks, a few stalls. Damaged files: not sampled. |
| R2, R8, R9, R10 edits, pushes, rollbacks | held | 108 adds, 51 pushes, 36 compare-and-swaps, 30 rollbacks. 3 rollbacks gave 404 (not traced; the check of 5d781e5 saw it too). |
| A3 equal digests | held | 5,016 |
| A8 history | broken (known issue) | 3 of 2,620 starts are missing, within 0.1 s before a kill of all trackers |
| A9 imports | held | 223; the case of replicas-4 passes; 2 million sessions across a drain |
| O5, O7 stops | held as sampled | 30 exits with 0. The known stops that break a quorum: not sampled. |
| B2, B4, B5, C8, C10, C11, C14 to C19, and all others | not sampled | |

## Leads that nobody has confirmed

- `InsertQueue::detect_expiry` can drop a queued flow of a long class by the horizon of a short one.
- One extra session makes all other filters withdraw for its holder during the transfer. That was not run under an attack.
- A rollback without a version gets 404 at a node that missed the earlier policy, which does not ask its peers.
- After a filter's isolation, the history's last packet was up to 2 s late or over 1 s early.

## The operator's procedures on 5d781e5

A model tester (commands) followed the manual with players' traffic running, and interrupted each procedure once: backup and restore with 400,000 sessions,
an upgrade from release 0.1.0 and back, rollbacks of builds that crash or hang, the replacement of machines, and the rotation of secrets. No session or
listed server was lost. The exit codes of `upgrade` were wrong in two cases, commands-6 and commands-8. Neither systemd nor BIRD was used.
