# Record check of 7e67627

A model that wrote none of the code ran the unchanged [independent check](../tests/independent/README.md) 14 times, with fresh seeds and 809 faults. It read
product code only to trace violations. All verdicts and causes are model-labelled. No run was repeated: 5 passed and 9 failed.

**P5 failed: one session expired early.** No rule set was rolled back, no revoked token was accepted, and the upgrades lost no packet. The findings were not fixed in this commit.
Commits 7cc303be and 8f991194 fix finding 1 except for one narrow case. The [repeated check](#repeated-after-the-fix) found no early expiry, but five of its six runs were overloaded, and none passed on 8f991194.

## Runs

Up to three runs shared a virtual machine with other work, on 8 cores each. Each had `--memory-disks --background-sessions 20000 --imports-per-second 200 --joins-per-second 40
--flood-packets-per-second 3000`, and `--duration 0` where it names episodes. "Large" means 1,000,000 sessions and 5,000 imports per second. The host's steal time
was at most 13% in any 5 s, except for two periods with up to 26 and 31%, in A3, B4 and C5, and in A4, B4 and C6. The recorder stalled 6 times in A4, and once each in B4 and C6.

| Run | Seed | Options and episodes | Faults | Result |
|---|---|---|---|---|
| A1 | 193980 | `--sites`; `sites` | 17 | Passed |
| A2 | 623426 | `--sites --duration 300` | 94 | Failed: findings 3 and 4 |
| A3 | 288469 | `--sites --tenants`; `sites` | 17 | Failed: 5 and 8. With `--mutate`, all 22 mutations of its record were reported. |
| A4 | 302970 | `--sites --tenants --duration 200` | 74 | Failed: 1, 4 and 5 |
| B1 | 861486 | `--tenants`; `scripted recovery` | 78 | Passed |
| B2 | 530758 | `--tenants`; each random episode except those of B3 | 89 | Failed: 2 |
| B3 | 615566 | `fill_table overload_filter` | 3 | Failed: 6 |
| B4 | 997317 | `--tenants --duration 300` | 93 | Failed: 6 |
| C1 | 758775 | `scripted recovery` | 78 | Passed |
| C2 | 449865 | The episodes of B2 | 90 | Passed |
| C3 | 625623 | Large; `kill_filter leave_single_survivors resume_without_quorum upgrade_nodes` | 25 | Passed |
| C4 | 818708 | `--other-binary` of 6a3d1eb; `upgrade_nodes` | 14 | Failed: 7 |
| C5 | 312870 | The same twice, large, with `--workers 2` | 28 | Failed: 7 |
| C6 | 283954 | `--workers 2 --duration 300` | 109 | Failed: 6 |

## Verdicts

A sample is one evaluation of a check, so a packet can count several times. Limit 1 excused 15,426 packets, limit 2 excused 41,688, and limit 3 none; they are no samples.
Nor are 4 challenged clients that needed one more retry at a low share of a budget, with 6 filters.

| Promise | Samples | Violations | Verdict |
|---|---|---|---|
| P1: established sessions are forwarded and survive | 3,385,355 | 0 | Held, except for the session of finding 1 |
| P1: packets are unchanged and not duplicated | 10,215,755 | 0 | Held |
| P1: joins, their deadlines and the second tracker | 444,066 | 552 | Held below 90% of the table (6) |
| Filters stay `ready` and usable | 6,506 | 20 | Held with one site. **Failed** with three (4, 8). |
| P2 | 3,057,351 | 0 | Held |
| P3, of which 210,969 test for a rollback | 1,572,786 | 0 | Held |
| P4, of which 28,471 are probes at a full table | 563,968 | 29 | Held: nothing was evicted, and the delays are documented (6) |
| P5: no early expiry | 137,795 | 6 | Held with one site. **Failed** once with three (1). |
| P5: sessions expire | 36,868 | 0 | Held |
| P6, of which 786,747 are forbidden packets | 902,363 | 79 | Held, within the documented bound of an upgrade (7) |
| P7 | 427,849 | 48 | Held. The violations are late joins at a full table (6). |
| P8: isolation; revocation | 29,350; 17,071 | 0 | Held |
| A valid token is not refused as unknown | 43,669 | 8 | **Failed** at a cut-off site (5) |
| Customer edits apply, are never lost and spare neighbours | 311,870 | 0 | Held |
| Edits complete and never roll back | 156,671 | 0 | Held |
| Kicks | 65,451 | 0 | Held |
| Feeds | 63,319 | 24 | **Failed** once, beyond limit 2 as written (2) |
| Limits per source | 60 | 0 | Held |
| Sites: moves, failures, and a cut-off site's forwarding | 890,901 | 0 | Held, but see findings 1 and 3 |
| Sites: withdrawal in 120 ms | 42 | 0 | Held |
| Sites: joins resume | 47,569 | 14 | They resumed within 0.59 s. **Failed** the later deadline of 250 ms for 6 flows (3). |
| Upgrade to 6a3d1eb and back, three times: probes in C4 and C5 | 295,836 | 0 | Held, with no excused packet |

## Findings

Times are seconds of the run.

1. **Early expiry after a one-way cut: a product bug** (A4, `p5-no-early-expiry`). From 201.690 to 209.226, one site could send to the others but not receive.
   Its trackers saw a TCP handshake at 201.845, and the other sites forwarded the session from 201.920. The statuses of those trackers show one table version throughout the cut, so they never
   had the entry. After a last probe at 202.347, only they saw the session's packets, at 204.358, 206.812 and 209.145; the timeout was 3 s. At 211.851 all six `ready` filters dropped it.
   There was no steal time and no stall. The cause is inferred and was not reproduced: the trackers had no entry in which to note those packets, and the hold on expiry
   ended early when the same processes returned and reported. If so, it needs a session that no filter sees for a whole timeout.
2. **An older rule set beside a reachable holder: the product does less than limit 2 states** (B2, `edits-feed-applies`). Two filters were cut off and missed sets 735 to 737. At 144.8 a third
   filter was paused, and the other four nodes restarted, two of them with intact disks. Those two stayed `down` and ran no set, while the recovery waited for the paused filter.
   The `degraded` filters reached them, but ran set 734 until 149.9. So they forwarded an address that the feed now listed, and dropped one that it no longer did.
   `RuleRunner::find_newest_running_rules` considers only sets that a peer runs, not those on its disk. Neither filter had acknowledged a newer set, so P3 held.
3. **Two sites at 59 ms have little slack: a product finding whose cause is not isolated** (A2, `sites-joins-resume`). All cases had the middle site down. Two flows were still dropped at `ready` filters
   251 and 254 ms after their proof; P1 counts only from the later moment at which two voters hold a session. At 285.3, the filters of the two remaining sites left `ready` 10 times within 0.2 s,
   and for 77 ms none was `ready`. Packets then followed the cut-off site's backup announcement. It dropped 8 probes of 4 joins, and **45 packets of established sessions**, which limit 2 excuses.
   There was no steal time, and no stall of the recorder or the link over 30 ms. The other 20 site failures of A1 and A2 had no such withdrawal after their first second.
4. **With sites, a voter's stop or failover briefly withdraws other filters: a product finding** (A2 and A4, 19 of `p1-ready-despite-other-fault`). All but one came within 0.3 s of
   a voter's exit, with the reason "not confirmed as current by two intact voters", and 16 with steal time near 0. Ten that were timed lasted 5 to 65 ms. No packet was lost, but both filters of a site
   often withdraw together, so a real router would withdraw its announcement during an upgrade. That the longer round trips use up the 120 ms lease is inferred.
5. **A cut-off node answers 401 instead of 503 to a token that was created during the cut: a product bug** (A3 and A4, `p8-token-works`). `find_token_principal` refuses a token that the
   running set lacks before it checks that the node is current. That keeps clients without a token off the replication thread, but the manual says 503, and a client may discard a valid token.
6. **Late joins at a nearly full table: a [documented limit](../docs/session-limits.md#sharing-the-table)** (B3, B4 and C6). All 629 violations fell into `fill_table`, while the statuses showed 97 to 100% of the table.
7. **The fragment budget during an upgrade: a [documented limit](../docs/session-limits.md#how-filters-divide-a-limit)** (C4 and C5, `p6-other-budgets`). With filters of both releases, up to 192 fragments passed in a second
   at a limit of 100; the manual allows twice the limit. In C4, no period with only the new release had an excess. The checker dates a violation at the start of its 10 s window, so some seem to precede the upgrade.
8. **One filter left `ready` for 2 ms without a fault: probably a stall** (A3, `p1-stays-ready`). Its reason was "not running the active rule set", while steal time was 15 to 20%. The link between the two is inferred.

## Not sampled

| Source | Promise or condition |
|---|---|
| The brief | 25 million sessions, 16 filters, a rejoin under 300,000 changes per second, and 2 million half-open flows per second. These runs had at most 1 million, 6, 5,000 and a flood of 4,500 packets per second, except for one overload of 1.15 million. |
| The brief, P5 | Clock drift and steps, which need separate machines; timeouts of hours |
| P1, P2 | Real routers and BGP, AF_XDP, slow disks and the loss of unsynced writes in a real power failure; the moment at which the second voter stores a session |
| The upgrade | A cluster that 6a3d1eb created, because each run starts on the new release and downgrades first; faults during a change of release |
| P3, P8 | A restore from a backup, the expiry of tokens and timed blocks, concurrent edits of one server, and a tenant's request limits |
| P4, P6, P7 | The site's budgets and weak limits, `source_max_connections`, the guess probabilities, and complete fragmented datagrams of sessions |
| Sites | The rate that a site borrows, two sites with a separate voter, lossy links, and expiry at 90% of the table while a site is withdrawn |
| Other features | Local bypass, adoption and repair, the query cache, upstream escalation, mirror thinning, the history and the console |
| Limit 3 | No run reached it |

## Repeated after the fix

Another model that wrote none of the code ran the check with the same load and fresh seeds. All verdicts and causes are model-labelled. One run passed and five failed; none was repeated on the same commit.
Commit 7cc303be held expiry for a whole hold from a lost process's return. That made two simulator seeds late, so 8f991194 shortened the hold by 4 ticks.

| Run | Commit | Seed | Options and episodes | Samples | Violations | Early expiry: violations of samples | Late expiry | Result |
|---|---|---|---|---|---|---|---|---|
| R1 | 7cc303be | 238895 | `--sites --duration 300`; `cut_site_one_way` | 1,494,445 | 331 | 0 of 2,741 | 0 of 4,326 | Failed from 156.6 s; aborted in the 15th cut |
| R2 | 7cc303be | 254076 | `--sites --tenants`; `sites` | 1,037,019 | 0 | 0 of 2,254 | 0 of 6,540 | Passed |
| R3 | 7cc303be | 679466 | `--sites`; `sites` | 540,886 | 211 | 0 of 295 | No samples | Failed from 39.2 s; aborted in the 4th episode |
| R4 | 7cc303be | 897347 | `--tenants`; `scripted recovery` | 1,830,622 | 421 | 0 of 9,632 | **13 of 25** | Failed: finding 5 at 20.3 s, the rest from 157.8 s |
| R5 | 8f991194 | 520411 | `--sites --duration 150`; `cut_site_one_way` | | 345 | 0 of 1,097 | 0 of 1,176 | Failed from 0.1 s; evaluated later, by the fix's author |
| R6 | 8f991194 | 984416 | `--sites --tenants`; `sites` | 326,113 | 175 | 0 of 913 | 0 of 114 | Failed from 1.8 s |

R1, R3 and R4 began to fail in the same two seconds, when steal time rose from at most 2% to between 26 and 51%. The checking model started a build at about that time, and may have caused the overload.
Their recorders then stalled 900, 899 and 368 times; only the 401 of finding 5 came before the first stall. R1 and R3 aborted because not every node was `ready` within 30 s.
R5 and R6 ran beside unit tests, with up to 41% steal time, and R6's recorder stalled 498 times. That the overload caused the violations is inferred.

Most violations are filters that left `ready` or became `down`, and late joins. In R1, 7 probes of sessions were also dropped (`p2-rejoin-complete`); the two that were read met a `degraded` filter.
R5, whose recorder stalled 537 times, had 156 such drops; the eight that the verdict lists met a `degraded` filter too. They were not traced.
R4's late sessions passed after 8.3 to 9.1 s of silence, at a bound of 8 s. R4 has one site, where the changed code has no effect.

**R1 met the situation of finding 1 three times, in three cuts, and each session survived.** Each began in a cut in which its site could not receive, and only that site saw its packets for over a timeout.
The probes came 0.82, 1.46 and 2.58 s after the cut's end. Only the last is as late as that of finding 1 (2.63 s); on 7e67627, a probe after 0.57 s also passed.
R5 and R6 did not meet it, so **no record shows that situation on 8f991194**.

### Review of the fix

The fix closes finding 1 and confirms its cause. `SessionFromDuringACutLastsOneTimeoutAfterTheSameProcessesHaveReturned` fails with the previous `tick_clock.cpp`, and passes on both commits.
It cuts both directions and requires only 9 s of a 10 s timeout, counted from when all nodes are `ready`, so it does not test the hold's margin.

- **One narrow case remains, on both commits.** A restarted site is cut off after the primary has heard its new processes, but before any of them has joined. They are then not lost, so the hold counts from before the cut.
  In a variant of that test, a cut 210 ms after the start left both trackers `degraded`, and a session that began in the cut expired 0.5 s after the return. Cuts after 240 ms or more held it for 12 s.
  After 180 ms or less the nodes were still `down`, and could be no witnesses. The site's filters were `down` at 210 ms too. The variant is not in the suite.
- By reading, the hold of 8f991194 ends one tick before a hit that a tracker reports at its return would expire. That leaves the filters' margin of 2 ticks, not the trackers' 3. No early expiry from it was shown; the variant had 2 s to spare.

### Review of the test repairs

| Commit | Verdict |
|---|---|
| a2af95d2 | Stricter. It narrows two excuses of the simulator, and each expected failure names its one assertion or finding. The earlier tests keep their assertions. |
| 758b3e24 | Stricter. It excuses only refused answered SYNs, and bounds their number. Its tests show that other failures are reported. |
| 78fed08c | It changes no test. It weakens the manual in two places to match what the checks already excused. |
