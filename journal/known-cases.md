# The known bugs' scripts on 238b59a

The testers wrote 258 cases against release 0.1.0. Each ran at least once on commit 238b59a; none was omitted.

| Result | Cases |
|---|---|
| Passed unchanged in the first run | 197 |
| Passed in a rerun or in an adapted copy | 44 |
| Failed | 10 |
| No valid run | 7 |

About eight cases shared four cores in the first run. That was too many, because a case needs about half a core or more.
A "rerun" shared the cores with up to four other cases; only runs marked "alone" had them all. Races that passed ran once.
The unexplained joins below were later attributed to [a cut at the primary](bugs/joins-1-cut-between-primary-and-tracker.md) and to
[copies at a failed tracker](bugs/joins-2-copies-at-a-failed-tracker.md).

## Failed

| Cases | Runs | Reason |
|---|---|---|
| `K3/filters-cut-off` | failed, rerun failed, rerun failed, rerun failed, alone failed | Five runs each had 10 to 14 sessions that the `degraded` filters dropped during the partition, and for about 0.13 s after it. That is about 120 ms of joins, so they were probably established before the primary noticed the cut. Limit 2 allows the loss during the partition; the script allows none. |
| `disks-7/filter-only-routers` | failed | An [open bug](bugs/disks-7-tracker-without-a-router.md), listed in the README. |
| `K7/joins-during-failover` | failed, rerun failed, alone passed, alone passed | Cause unknown. In the first run, of 4,390 joins one got no session after the primary was killed, and one took 2.2 s after it was paused. In the second, 16 took up to 2.1 s after a backup was paused. Both shared their cores. It counts as failed because a race is not ruled out. |
| `K25/carpet-syn`, `K25/carpet-udp-large`, `K25/repeating-flows` | failed | The flood passes in full, and the script expects at most half. The carpet floods are within the default site budget. The copies in `scenarios/regressions` raise those floods above the budget; that of `repeating-flows` omits this check. |
| `K38/retrying-flood-join-rate` | failed | The script expects at most 55% of joins, as the admission of 0.1.0 allowed. The lab reports 100%, which no independent count confirmed here. |
| `random/single-faults` | failed | The checker has the rule model of 0.1.0, and the listed rule violations that were read are pushes and rollbacks that keep edits. It was not adapted. It found no lost session packet. |
| `random/double-faults` | failed | The checker has the rule model of 0.1.0, and the listed rule violations that were read are pushes and rollbacks that keep edits. It was not adapted. It found no lost session packet. Unexplained: 10 of 1,964 joins were late or got no session during a cut between two trackers, and one session had two history rows. |
| `random/faults-during-upgrade` | failed | The checker has the rule model of 0.1.0, and the listed rule violations that were read are pushes and rollbacks that keep edits. It was not adapted. It found no lost session packet. Unexplained: 1 of 2,482 joins got no session when a tracker was isolated. |

## No valid run

These runs say nothing about their bugs.

| Cases | Runs | Reason |
|---|---|---|
| `replication-2/interrupted-snapshot-voter`, `replication-2/interrupted-snapshot-filter` | invalid, alone invalid | In the control, the returning node logs no `snapshot_started` within 30 s, also alone. The filter was `ready` after 0.5 s without a snapshot, so the script no longer reaches its trigger. The log of the voter was not read. |
| `review-3/long-absence` | invalid | The control exceeded the limit of 600 s on shared cores. Not repeated. |
| `disks-2/concurrent-snapshots-one-tracker`, `disks-2/concurrent-snapshots` | invalid | 19 nodes were not `ready` within 60 s of their first start on shared cores. Not repeated. |
| `operator-7/reused-id-voter` | invalid, rerun invalid | The control needs `tracker-4` to win an election, and it won none of 20. The voter with the lowest id asks first, which is the likely reason. Not adapted. |
| `api-10/refused-but-active` | invalid, alone invalid | The script needs 44 pushes per second. It reached 21, and 27 alone; the cause was not examined. |

## Passed later

| Cases | Runs | Reason |
|---|---|---|
| `replication-1/turnover-voter`, `replication-1/turnover-warm-filter`, `replication-4/slow-lookups`, `held/one-tracker-restarts`, `held/stale-memory` | invalid, rerun passed | On saturated cores an import or the setup timed out, or no idle probe counted. |
| `expiry-1/tracker-after-turnover`, `expiry-1/filter-after-turnover`, `expiry-1/warm-filter-after-turnover` | invalid, adapted invalid, adapted and alone passed | On shared cores the control never listed all 37,500 mirrored sessions within their timeout of 3 s. The copy adds `--confirm`. |
| `record-2/reload-slows-filter` | invalid, rerun passed | On saturated cores the first start was not `ready` in time. The nodes' logs were not kept. |
| `expiry-15/long-absence` | invalid, adapted passed | The setup timed out on saturated cores. The copy also adds `--confirm`. |
| `operator-1/capacity-restart` | invalid, adapted passed | The control raised `max_sessions` and lowered it again, which now needs a restore. In the copy, the control keeps the value. |
| `K9/corrupted-entries` | invalid, adapted passed | The damaged filter broke off an export. The copy treats that like a refused export. |
| `connectors-8/upgrade-without-bird`, `connectors-1/strict-rp-filter`, `record-3/drained-share-sessions`, `verdicts-6/coverage`, `verdicts-3/out-of-state`, `verdicts-7/cap-after-rollback`, `answers-4/allowed-fragments`, `connectors-6/xdp-gro`, `connectors-7/xdp-duplicates`, `connectors-9/filter-mtu`, `connectors-9/filter-address`, `connectors-10/bfd-stale-init`, `connectors-13/return-flow-hash`, `connectors-14/bird-stop-leak`, `connectors-15/next-hop-family` | invalid, adapted passed | A push needs `--confirm` or `confirm=1`. |
| `connectors-2/next-hop-router` | invalid, adapted invalid, adapted passed | Needs `--confirm`. On saturated cores the control lost 1,054 of 2,300 packets within 0.4 s, before any fault. |
| `api-1/revived-push`, `api-1/revived-push-site-crash` | invalid, adapted passed | A recovery now waits for the missing voter. The copy runs `seawall cluster recover`. |
| `api-2/rollback-target` | invalid, adapted passed | `rollback` now undoes a push. The copy adds its servers by pushes; the restarted node refuses, which the script accepts. |
| `api-3/edits-blocked`, `record-6/edits-blocked`, `record-10/stale-refusal` | invalid, adapted passed | `rollback` now undoes a push. The copy names a version and replaces the servers. |
| `verdicts-4/session-cap` | invalid, adapted failed, adapted passed | Needs `--confirm`. On saturated cores 18,796 packets passed, with a limit of 14,010. On less busy ones 15,362 did, but the sender was slower, so the limit was 18,608. Not run alone. |
| `K20/retrying-flood`, `K20/slow-retry`, `K23/bulk`, `K24/weak-quota-exhaustion` | invalid, alone passed | The harness did not reach its load on shared cores. |
| `held/tracker-disks`, `held/asymmetric-partitions`, `held/table-full` | failed, rerun passed | On saturated cores an import or the setup timed out, or no idle probe counted. |
| `held/rule-races` | failed, rerun passed | On saturated cores the recorder's socket overflowed, and it counted 504 session packets as dropped. |
| `held/expiry-cut-off` | failed, rerun passed | On saturated cores the first start was not `ready` in time. The nodes' logs were not kept. |

## Tier 3 on 5d781e5

All 42 cases of tier 3 ran once, unchanged, on 5d781e5 with the [second fix of router-2](bugs/router-2-observe-tcp-quotas.md). All 42 passed; none
failed or was invalid. Each had two cores, which it shared with builds and unit tests.

## Tier 1 and the held cases between 971322b and 1205f31

Each case ran once, unchanged, on two cores of a busy machine. The first 41 of tier 1 ran on 971322b, the other 47 on 1205f31, and `held` on 2e67a09.

| Result | Cases |
|---|---|
| Passed | 70 of tier 1, and all 11 of `held` |
| Failed | `K3/filters-cut-off`, as above. `disks-2/concurrent-snapshots-one-tracker`: no filter was verified in 90 s; alone on four cores it passed. |
| Invalid, as in their first run above; the adapted copies were not rerun | `expiry-1/filter-after-turnover`, `expiry-1/warm-filter-after-turnover`, `expiry-15/long-absence`, both of `replication-2`, `review-3/long-absence`, `connectors-8/upgrade-without-bird`, `connectors-1/strict-rp-filter`, `connectors-2/next-hop-router`, `record-3/drained-share-sessions`, both of `api-1`, `api-2/rollback-target`, `api-3/edits-blocked`, `record-6/edits-blocked` |
| Invalid because the harness was 2.7 s late | `K22/weak-quota` |

## Tier 2 on f0971ee

Each of the 114 cases ran once, unchanged, on two cores of its own.

| Result | Cases |
|---|---|
| Passed | 91 |
| Invalid without the DDNet server, and passed with it | `expiry-6/ddnet-player`, `expiry-6/ddnet-blind` |
| Invalid, and passed with `--confirm` added to each push | `verdicts-6/coverage`, `verdicts-3/out-of-state`, `verdicts-7/cap-after-rollback`, `verdicts-4/session-cap`, `answers-4/allowed-fragments`, `connectors-6/xdp-gro`, `connectors-7/xdp-duplicates`, `connectors-9/filter-mtu`, `connectors-9/filter-address`, `connectors-10/bfd-stale-init`, `connectors-13/return-flow-hash`, `connectors-14/bird-stop-leak`, `connectors-15/next-hop-family` |
| Failed, like their first run above | `disks-7/filter-only-routers`, `K25/carpet-syn`, `K25/carpet-udp-large`, `K25/repeating-flows`, `K38/retrying-flood-join-rate` |
| Invalid, like their first run above | `operator-7/reused-id-voter`, `record-10/stale-refusal`, `api-10/refused-but-active` |

With `--confirm`, these cases of tier 1 passed too: the three `after-turnover` cases of `expiry-1`, `expiry-15/long-absence`,
`connectors-1/strict-rp-filter`, `connectors-2/next-hop-router` and `connectors-8/upgrade-without-bird`. `record-3/drained-share-sessions` stayed invalid.

## Concurrent snapshots on 14938ce

`disks-2/concurrent-snapshots-one-tracker` ran six times, unchanged, on cores that were idle at the start and reserved for it. Other cores
of the machine were busy. It requires 16 verified filters within 90 s. Every control passed, and every filter started one snapshot.

| Cores | Result | Verified filters in each run |
|---|---|---|
| 2 | 3 of 3 [failed](bugs/disks-2-snapshots-restart-after-a-stall.md) | 0 after 90.2 s, 16 after 90.3 s, 0 after 90.5 s |
| 4 | 3 of 3 passed | 16 after 38.4, 40.0 and 40.4 s |

## Tier 1 of the core and the rules, after 8189cbf

Each case ran once, unchanged, on two cores of a busy machine; the run was stopped before the last two. 48 passed, 2 failed and 13 were invalid.

| Result | Cases |
|---|---|
| Failed | `K3/filters-cut-off`, which failed above too. `K1/stale-tracker`: the router had no route for 20 ms, for an unknown reason; on 13c320d with four cores it passed 6 of 6 runs. |
| Invalid, as in earlier runs | Both of `replication-2`, `disks-2` and `api-1`; `expiry-15/long-absence`, `operator-1/capacity-restart`, `K9/corrupted-entries`, `api-2/rollback-target`, `api-3/edits-blocked`, `record-6/edits-blocked` |
| Newly invalid | `answers-1/pending-push-unstarted-nodes`: its SIGTERM would break the insert quorum, so the filter now [waits](bugs/replicas-2-stops-break-a-quorum.md) |

## Tier 1 of the operator, the packets and the rules, after 6783108c

38 cases ran once, unchanged, on two cores of a busy machine. 22 passed, none failed and 16 were invalid. The 47 of the core did not run, nor did `connectors-3` and the last two of `K22`.

| Invalid | Reason |
|---|---|
| `connectors-1`, `-2`, `-8`, `-11` | They read `deploy/router/bird.conf`, which `seawall router-config` has replaced |
| Both of `expiry-2` | Their router never had three next hops; probably the same reason |
| `review-9` | It edits a line that the initial rules no longer have |
| Both of `verdicts-1` | The control failed; not examined |
| Both of `api-1`, `api-2`, `api-3`, `record-6`, `record-3/drained-share-sessions`, `answers-1/pending-push-unstarted-nodes` | As in earlier runs |

## Findings, tier 1 and the held cases, from 21649fcb to b25a2f26

The cases ran from a copy, each on two cores of a busy machine. The findings and the core began on 21649fcb; the other cases and most reruns had the limiter of b25a2f26.

| Cases | Total | Passed at once | Passed later | Failed | Invalid | Not run |
|---|---|---|---|---|---|---|
| Findings on 6a3d1eb | 22 | 21 | 1 | 0 | 0 | 0 |
| Tier 1 | 88 | 50 | 22 | 1 | 10 | 5 |
| `held` | 11 | 11 | 0 | 0 | 0 | 0 |

The copy changes no assertion. Its pushes are confirmed, it has the `bird.conf` of 6a3d1eb, and one script imports a helper from its new module. Services whose sessions
it imports as `short` have that class too, because an import now gets the longer of the two timeouts.

The failure is `K3/filters-cut-off`, as above: 12 sessions lost 236 packets at `degraded` filters during the partition, which limit 2 allows.

| Passed later | Before |
|---|---|
| The three of `replication-1`, the three of `record-1`, `disks-4/two-old-tables`, `record-3/drained-share-sessions`, `webhook-dual-stack` | Invalid until the copy had their adaptation. `two-old-tables` was then invalid once more, in the period of the next row. |
| Two of `expiry-1`, `expiry-15`, `review-3/view-history`, `operator-4`, two of `operator-5`, `record-4`, `connectors-8`, `answers-1/pending-push-full-disks`, `K22/weak-quota`, `K22/crowd` | Invalid, `view-history` twice: the control or the harness was late. Builds and unit tests shared the cores, and for most of that time the host took 15 to 50% of the CPU time. The two of `K22` passed on four cores. |
| `operator-5/rollback-hung-build` | Failed in that period: `filter-1` was `down` right after the rollback. One rerun passed, which does not rule out a race. |
| `K22/weak-quota-upgrade` | Failed in that period: the router had no route during 10 s, and the recorder stalled 83 times. One rerun passed. |

| Invalid | Intended change | Test that covers the bug |
|---|---|---|
| Both of `api-1` | A recovery waits for the missing voter | `AbandonedPushUndoesNoEditWhenTheSiteRestarts`, `AbandonedBatchOnAReturningDiskUndoesNoEdit` |
| `api-2/rollback-target` | `rollback` undoes a push | `RollbackReachesNoFurtherThanTheLastPush`, `test_rollback_undoes_no_edit_that_its_node_missed` |
| `api-3/edits-blocked`, `record-6/edits-blocked` | The same | `ApplyOnceAndSoonWheneverThePrimaryFails` |
| `answers-1/pending-push-unstarted-nodes` | A stop that would break the quorum waits | `RestartedFilterRunsRulesWhileAPushCannotBeActivated` |
| `operator-1/capacity-restart` | A lower `max_sessions` needs a restore | `SiteWithLessCapacityStaysDownAndKeepsItsImages` |
| `K9/corrupted-entries` | A damaged filter breaks off its export | `DamagedEntriesDoNotSpread` |
| Both of `verdicts-1` | The control expects a first fragment to pass before its datagram is complete | `KeepsThePairOfEveryLiveSessionThroughChurnAndAHold`; `review-9` passed too |

| Not run | Earlier runs | Test that covers the bug |
|---|---|---|
| Both of `replication-2` | Always invalid: no snapshot starts | `SecondDonorBehindTheLiveStreamRevivesNothing`, `DivergedFilterResubmitsOnlyTheExpiredSessionThatHadAPacket` |
| `review-3/long-absence` | Always invalid | `FilterThatMissedEveryRememberedViewRevivesNothing` |
| Both of `disks-2` | They need four idle cores | `SixteenFiltersLoadOnceEachFromOneOverloadedTracker` |

## The 95 cases of the bug round on aa1b6bd6

Each ran once, with the `bird.conf` of f719d86 in the checkout, and with 8 cores for `limits` and `runs`. 90 passed.

| Cases | Result |
|---|---|
| `operator-8` | Failed; a known issue |
| `core-8`, `record-7` | Failed. They check the 1.8 timeouts that the manual of f719d86 stated. The manual now adds 0.9 s, which holds on 7d647803: 7.7 s for a timeout of 4 s, and 2.2 s for one of 1 s. |
| `rules-7-stale-download`, `rules-8` | Invalid, because they parse the standard error of `rules show` as TOML. Copies that pass `--with-feed-urls` passed. |
| `record-5` | Passed, but failed on 17fe8776; the race is a known issue |

On 17fe8776, the simulator had no violation in 7,000 fresh valid seeds from 71000000, and in 3,000 with `--sites` from 72000000.
Four rolling upgrades from f719d86 with a rollback, under floods of 0.3 to 1.2 Mpps, lost no packet.
