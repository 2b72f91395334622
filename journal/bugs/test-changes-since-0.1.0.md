# Tests that changed after release 0.1.0

**Found by:** a model reviewer who had not written the changes. It read the differences between 1fad856 and d8a3fb1 in
`scenarios`, `tests` and the lab's checker and workload, restored the weaker points, and ran them.
[Another file](weaker-fault-tests.md) covers `tests/independent`.

**Symptom:** some checks were weaker than in the release, as listed below. None of the restored ones found a new bug.

**Cause:** most changed together with the admission and recovery design in a271927.

**Fix:** the verdicts below. "Replaced" means that the released check contradicts the named promise or rule of the manual.

**Test:** each row names its own.

## Scenarios and the lab

| File | Change | Verdict |
|---|---|---|
| `primary-failure.toml` | The p99 of 2,500 ms became a p50 of the joins with a lost copy | **As strict.** `repaired_sample_count` allows 1% of the released sample count above 2,500 ms, and also counts failed joins. The released lab and file pass with these nodes: p99 156 ms of 1,410 samples. |
| `table-pressure.toml` | At least 190,000 sessions instead of 198,000 | **Replaced** by `table-full.toml`, which has the released rates, faults and bounds, and 30,000 servers. The released lab and file miss only this bound: 19,041 of 19,800 at scale 0.1. It is a precondition, and no promise: 100 flooded services must leave room for the others (P4). |
| `scale-machines.toml`, `separate-machines.toml` | A comment; `withdraws_node = false` | **As strict.** The key waives only a new requirement, that a fault has an effect. It excuses no loss. |
| `budget_check.cpp` | 8 packets per filter instead of 4, and a burst at each return of a filter | **Restored.** Below 4 packets per second and filter, the manual's 1 s plus 8 applies. In 14 scenarios the excess reached 0.59 s of the permitted 2 s. |
| `history.cpp` | A packet is excused if the router falls back to a dead filter's `usable` session | **Replaced:** that is limit 1; see [U1](U1-dead-filter-taken-for-its-successor.md). The excuse now ends 40 ms after the detection time. In the release it had no bound. |
| `evaluation.cpp`, formerly `judge.cpp` | A shed rule probe is no violation | **Replaced:** an overloaded filter may drop what an `allow` rule admits. The lab must have measured the backlog. |
| | Excuses for losses | **As strict.** Each needs a proven limit. The release excused any filter that stayed unready after a replication fault. |
| `accountant.cpp` | A half-open UDP flow from a player's address to that player's server may get a session | **Replaced:** P7 permits weak sessions, and the released tracker made them too |
| `rule_pusher.cpp`, `checker.cpp` | A push may get a higher number | **Replaced:** only after a failover since the previous accepted push. P3 promises one content per number, which is still checked. |
| `server_load.cpp`, `joins.cpp` | Floods count per service, and against the site's budget | **Replaced,** as P4 states it. Flooded joins, which had no bound, now have one. |
| The rest of `lab/checker`, `lab/run` and `lab/traffic` | More probes, traffic and reasons for an invalid run | **As strict** |

## Simulator

The restored conditions added no violation in 20,476 seeds. Five of those seeds fail without them too:
[three](rejoin-1-last-filter-stays-down.md) and [two](simulated-revivals.md).

| File | Change | Verdict |
|---|---|---|
| `fault_injector.cpp` | Late expiry counted from the load of a second voter | **Restored** |
| `session_registry.cpp`, formerly `session_ledger.cpp` | Only a voter's running time made a session durable | **Restored** |
| | A durable session was excused while its voters were dead | **Restored** |
| | A durable session that came back from a disk had another 250 ms | **Restored** |
| `filter_usage.cpp` | A running filter that the router knows as `ready` was excused for 90 ms after a pause or cut | **Restored** at the default detection time. At the new 900 ms it is limit 1. |
| `administrator.cpp` | The operator forces a recovery that waits for a node that stays dead | **Replaced:** the promises permit that wait. Without it, 32 of 583 seeds failed. **Open** where it is needless: `TwoRestartedVotersRecoverWithoutAStoppedFilter`. |
| `rule_checker.cpp` | `limit-2-older-rules` | **Open:** the third consequence of limit 2. Without it, 7 of 1,381 seeds failed. The released check is **open:** [older rules](checks-6-older-rules-without-a-holder.md). |
| `forwarding_checker.cpp` | Excuses for `degraded` filters; a longer bound on establishment at 900 ms | **As strict.** The release checked no `degraded` filter, and had one detection time. |
| `expiry_checker.cpp` | After a load of over 300 ms, a node may drop entries that only it holds | **As strict.** That check is new, and the released one of removed sessions applies even then. Without the allowance, 1 of 1,381 seeds failed. |
| `scenario_generator.cpp`, `campaign.cpp`, `fault_patterns.cpp` | More patterns, and a third of the seeds at 900 ms | **Replaced:** a pattern's seeds now give other scenarios, and each released pattern has fewer. No pattern was removed, and the test runs about 1,400 seeds instead of 1,000. |
| The other files | New faults and checks, and the excuses for flipped bits | **As strict** |

## System and interop tests

| File | Change | Verdict |
|---|---|---|
| `applications.py` | Servers at nice -15, and no rendering | **Restored** for `test_real_clients.py`: 10 of 10 runs passed. The new `test_joins_under_attack.py` keeps both. |
| `peers.py` | A flood of 6,000 packets per second on two cores | **As strict.** That flood is new, and has 20,000 on more cores. The released flood is unchanged. |
| `test_real_clients.py` | It waits for `invalid_first_packet` instead of `flow_budget` | **As strict:** the same packets have another reason |
| `test_earlier_files.py`, `earlier_history_test.cpp` | No check of the shown rules; the fixture of a0f182e was deleted | **Restored,** beside the fixture of 1fad856. The shown weak limits are comments now, and are still compared. |
| `test_tcp_challenge.py` | Four of five connections are verified | **Restored** with five addresses. One address has an allowance of four, which is a second case. |
| `test_proof_upgrade.py` | It waits for up to 5 s | **As strict.** The test is new. It sends nothing while it waits, so a lost upgrade stays lost. |
| `test_scenarios.py` | `test_clock_drift` may fail with a withdrawal, and with nothing else | **Open:** `test_clock_drift` |
| `scenario_runner.py`, `test_package.py` | `smoke` runs at half its load under ThreadSanitizer | **Not restored.** On four cores, one or two instrumented lab threads sent only 92% of the full load, and the run with two overloaded the nodes and failed. No run had eight cores. The other reduced scenarios are new, and builds without a sanitizer have no reduction. |
| `test_alerts.py` | The faults moved to `monitored_site.py`; twice the packets overflow a socket | **As strict:** every released fault must raise its alerts, and none may fire before. The receive buffer is larger. |
| `test_filter.py` | The backlog has 90,000 packets, and the test is expected to fail where no buffer holds it | **Replaced:** shedding starts only after 65,536 packets. The assertions are the same. **Open** with a small buffer, which the release covered. |
| The other files in `tests/system`, `tests/interop` and `tests/fuzz` | Additions, helpers, `--confirm`, and the markers of an export | **As strict** |

## Unit tests

| File | Change | Verdict |
|---|---|---|
| `overload_test.cpp` | The budget within 5 instead of 2; no test that a shed SYN gets no challenge | **Restored.** The sample of a flood that is classified is challenged. |
| | Shedding is partial, also hits closed ports, and outlasts a flood by a few packets | **Replaced:** an overloaded filter drops "most packets without a session at a flooded service". The new test of its end also allows 10 ms. |
| `filter/admission_test.cpp` | A burst of 1 to 7 packets instead of 1; 30 rounds instead of 40 | **Restored** to an exact count, which is 5 of the manual's 8, and to 40 rounds |
| | Four workers spend a budget within 256 tokens instead of 64 | **Replaced:** each worker leases 64 tokens, and 16 of 300 runs missed 64. The manual's bound is 100,000 tokens higher. `HoldWithinOneLeaseAtOneWorker` keeps 64. |
| | `GiveNoBurstToAFilterThatReturns` was deleted | **Replaced** by `StartWithABurst`. Empty buckets [dropped packets of admitted players without an attack](K12-empty-buckets-and-drain-checks.md). The manual of 0.1.0 stated no burst, so the released bound is **open:** [initial bursts](checks-4-initial-bursts.md). |
| | Longer lifetimes and retry windows; priorities moved to `rank_test.cpp` | **Replaced** with the manual's values |
| `use_tracker_test.cpp`, now `budget_divisor_test.cpp` | The case of `degraded` filters was deleted; a joining filter may add its burst | The case is **restored,** and its bound **replaced** for the same reason. With 16 filters the burst is 1.6 s instead of 1 s. `rank_test.cpp` has the priorities. |
| `verdict_test.cpp`, `fragment_test.cpp` | A fragment of an unknown address and an ICMP error about an open port pass within budgets | **Replaced:** [a fragment can overtake its first](admission-7-reordered-fragments.md), and [a flow without a session needs its errors](verdicts-12-path-mtu-errors.md). The budgets have tests. |
| | Without rules, not even sessions pass | **Replaced:** [that ignored `block` rules](K1-filter-without-rules.md), and such a filter now stays `down` |
| `challenge_answer_format_test.cpp` | Deleted with its file format | **Replaced** by `AnswerCountsAtAnotherFilterUntilItExpires` and [a test of a restart](checks-8-challenge-answers-in-a-restart.md). The file of 0.1.0, which holds 4 s of answers, is ignored, as the changelog says. |
| `summary_cipher_test.cpp` | A datagram without a trailer is rejected | **Replaced:** only builds before 0.1.0 sent one |
| `catch_up_test.cpp` | A crash loop no longer lets a full table expire | **Restored** with [the backoff](crash-loop-holds-expiry.md), in `rejoin_backoff_test.cpp` |
| `state_test.cpp` | A hold is one tick shorter | **Replaced** for P5's upper bound. A new test states the lower bound without the constant. |
| `test_cluster.cpp` | A cluster may take 30 s to start instead of 5 | **Restored** |
| `confirmer_test.cpp`, `repair_test.cpp`, `inventory_test.cpp`, both `parser_test.cpp`, `requests_test.cpp`, `codec_test.cpp`, `datagram_udp_test.cpp`, `datagram_xdp_test.cpp`, `worker_pool_test.cpp` | Other expected values, inputs or messages after a change of behaviour; a queue's age instead of its occupancy | **Replaced** with equally exact checks |
| `judge_test.cpp`, now `evaluation_test.cpp` | Every case moved, and the known limit has several | **As strict** |
| `field_failure_test.cpp` | It accepts `limit-1-undetected-failure` | **As strict.** The release did not check those packets. |
| The other files in `tests/unit` | Additions, includes and renamed interfaces | **As strict** |

## Second review

Another model reviewer read the replacements in this file and in [the other](weaker-fault-tests.md), and ran nothing. Five were then
made stricter: a filter's withdrawal needs statuses that show its lag, the lab's renumbered push needs a failover, a resubmission excuses a
simulated revival for 3 s only, a one-worker budget has the tolerance of 64, and the skip in `test_filter.py` is gone.

`needs_forced_recovery` in the simulator trusted the node's own message, so it could hide a needless wait. It now also needs the simulation's
own record that two voters have failed together and no node is `ready`.

It left these points, whose [state](#checks-that-are-still-weaker) is below:

- The extra bursts of `p6-initial-burst`, `StartWithABurst`, `budget_divisor_test.cpp` and, at rates below 4 per filter, the lab. They are
  [one bug](checks-4-initial-bursts.md).
- Without root, the test of the loopback token checks only that its own user gets the token.

It left `server_load.cpp`, `joins.cpp`, `scenario_generator.cpp`, `campaign.cpp`, `fault_patterns.cpp`, `rank_test.cpp` and the
row that begins with `confirmer_test.cpp` to the third review.

## Third review

A further model reviewer read those files and the later changes, and ran nothing. After its review, the expected failure of router-4 is strict,
three cases of `SilentRouterTest` run on filters again, the test of a router without BIRD has a positive control, and
`FurtherSeedsHaveNoViolation` gives each released fault pattern its former number of seeds. The lab's test of a renumbered push expected the
wider excuse, and failed once that was gone. It now expects a pass with a tracker fault, and a violation without one.

It left these points, whose [state](#checks-that-are-still-weaker) is below:

- Once floods reach 90% of the site's budget, `server_load.cpp` bounds the joins at other servers only statistically. Release 0.1.0 had no such budget.
- `joins.cpp` excuses a failed join whose mirror copy went to a stopped tracker. Whether the release did so too was not checked.
- The seeds 306059, 303562 and 97740 in `campaign_test.cpp` probably give other scenarios since patterns were added, and so no longer show their bugs.

## Fourth review

A model reviewer who had written none of them read the changes from 238b59a to cf8ec9e. No scenario and no file of the lab changed. One test had
become weaker, and hid a bug.

| Test | Change | Verdict |
|---|---|---|
| `RestartsOfAFilterAddNoBurst` | It sets the time of the slow start itself; the bound fell from 5,016 to 4,000 | **Weaker:** nothing checked that a restart sets that time. **Restored** by a new test, which found [a bug](restart-burst-without-a-quorum.md). The slow start was then reverted, and the original test is back. |
| `PushMerge.MatchesTheModel` | The model ignores an outdated state only if an edit, and not a push, removed the server | **Replaced:** the old model contradicts `ServerThatAPushRemovedCanReturnInItsFirstForm`. The seeds, steps and exact comparison are the same. |
| `UnrecordedServerSurvivesAPushOfAllServers` | The first push is the text of `rules show` | **Replaced:** that is the trigger of merges-3. The old input was an ordinary file, whose servers the next file removes, as the manual says. |
| The rest of `edit_record_test.cpp` | The editor is reopened before each change | **As strict.** All 20 tests also pass without that. |
| `ReturnsAfterItLostEveryNodeAtOnceAndTheReplacementDied` | `degraded` within 0.5 s instead of the end of the drain within 5 s | **Replaced:** `StaysDrainedWhenItsOwnLinkFails` forbids the old result for the same inputs. The drain must still end once the links return. |
| `SessionSurvivesUntilTheScanAfterAPushReachesIt` | It sets the scan's progress, with a timeout of 4 s and a third filter | **Replaced:** the old test had no scan to wait for. The session must now survive 30 s and a failover instead of 1 s, and then expire. |
| `restart_during_a_move` | It writes the `timeout-classes` file of an interrupted scan | **Replaced:** after a complete scan, [an import must keep its class](ledger-4-restart-changes-imports.md). The assertions are the same. |
| `needs_forced_recovery` | It also needs `is_wait_permitted` | **Stricter.** 17e6c18 widened only that new condition: after any injected corruption, a voter that diverges counts as failed. |
| `is_delivered` | It discards earlier packets first | **Stricter** |
| `last_holder_test.cpp`, `RecentHitAtACutOffFilterRevivesNoOtherSession`, `reload_test.cpp`, `warm_recovery_test.cpp` | Expected failures became checks | **As strict or stricter,** with the same faults, delays and bounds |

It left these points, whose [state](#checks-that-are-still-weaker) is below:

- Only unit tests cover the hold for class moves, each side with a stub of the other. No test fails if a node reports a scan as complete too early.
- `test_a_next_hop_without_bird_keeps_the_traffic_if_no_probe_returns` is an expected failure that may also pass.

## Review of 16ee08e

A model reviewer who had not written it read that commit's changes to existing tests. None became weaker.

| Test | Change | Verdict |
|---|---|---|
| `EditRecordTest::push_copy` | It also sends the copy's `unrecorded_version` | **As strict.** The command and the API send that key for the same text, and no assertion changed. Without it, the push stands for a copy from 0.1.0, which [has other rules now](restarts-2-older-copy.md) and is a case of `NoOlderVersionUndoesAnUnrecordedEditUnconfirmed`. |
| `PushMerge.MatchesTheModel` | Each push also runs with `--servers keep` on a copy of the editor, and is rolled back | **Stricter.** The addition draws no number from the test's generator, so the seeds give the same steps. The model and the former comparisons are the same. |

## Review of 02f1a9e

A model reviewer who had not written it read that commit's change to an existing test. Nothing needed restoring.

| Test | Change | Verdict |
|---|---|---|
| `PushMerge.RepeatsUndoesAndRestoresAnyPushBesideRenames` | Three more rollbacks after each applied push, each compared with the version that it restores | **Stricter.** No line was changed or removed. The addition follows the former assertions, changes only copies of the editor, and draws no number from the test's generator, so the 60 seeds give the same 30 steps. |

## Other commits

Model testers who had written none of them read the remaining changes to existing tests, in 04af509, 1000325, 5bdd817 and 7d856cb. They add arguments to fixtures,
split a fixture's function and remove marks of expected failure. All are **as strict** as before.

## Changes after 5d781e5

Model testers who had not written them compared these with 5d781e5, mostly by reading.

| Tests | Verdict |
|---|---|
| Rollbacks and edit records (29821e7), replacements and the history (8e63b84 to 57e7c96), TCP handshake records and `coverage` (5f66379, 4cb48ef) | **As strict or stricter.** The fixture of `ReplacementMonitorTest` supplies the router count itself, so it does not cover `DrainController::refresh_router_count`. |
| `Fragments.OfANewClientPassInAnyOrder…` (6e7e12c) | **As strict.** It had required forged fragments to pass; its check of the sixteenth moved to another test. |
| The operator test's flood (75e35ff) | **As strict.** The assertions, tolerances, rate and timeouts are the same. |
| `test_a_server_link_without_carrier_causes_no_routing_loop[node_link-1]`, `test_a_probe_returns_if_the_server_route_is_in_another_table`, `test_a_probe_returns_only_while_the_server_link_has_carrier` | **Expected failures again,** with their assertions. The setting that made them pass caused loops and losses without a fault. The README lists their bugs. |
| The other changes in `tests/interop` | **As strict.** Each expected failure fails at the assertion that its mark covers. |

## Review of six files, commit by commit

A model reviewer who had written none of them read each commit to these files from 238b59a to 14938ce, and ran them: 56 cases passed and 24 failed
as expected. No check of 238b59a is weaker. The README has a row for the bug of each mark, but does not name every marked test.

| File | Change | Verdict |
|---|---|---|
| `test_link_faults.py` | `is_delivered` discards earlier packets; the expected failure of router-4 has two more faults | **Stricter.** The former case is `[tunnel]`, with the same 2 s. |
| | 7e38932 replaced `rp_filter` with a firewall in `…_if_no_probe_returns` | **Restored** as a second case. Both are expected failures, as each was before. |
| | 2e67a09 marked eight cases that had passed since 7e38932 | **Open:** their fix was withdrawn. Three of them may also pass. The end of `…_has_no_carrier` is no longer reached. |
| | `test_filters_that_restart_…` no longer requires delivery before the restart | **Weaker** than in 7e38932, and not restored: that step is router-4, and `…_cannot_forward[link]` fails at it. |
| `test_router_faults.py` (new) | 7e38932 deleted the test of an IPv6 backup route, and inverted the check of an IPv4 one | **Weaker** until 2e67a09 restored both. The IPv4 case passed in 38a5ea3, and is **open.** |
| | Three tests of probes without carrier are marked | **Open,** with their assertions. Their positive controls precede the marks. |
| | The rule's priority is 32765; `remove_server_carrier` reads the broadcast routes | **As strict.** The script uses that priority, and the count is still exact. |
| `test_operator_tasks.py` | Each filter's rate has its own interval; the flood runs at nice -15 | **As strict.** The measurement was wrong. The rate, tolerances and limits are the same. |
| `test_history_causes.py` (new) | A test set its mode 1 s later after it had failed | **Restored** without the delay, which avoided the bug that 359aaf3 fixes. It passed 20 of 20 runs. Only `ListsAModeSetInTheFirstSecondOnce` triggers that bug reliably. |
| | The waits of 0.1, 1 and 3.1 s | **Unchanged** since their tests were added. They separate events by the history's resolution. |
| `test_restore.py` (new) | Helpers were extracted; the wait for the clock starts after the stop instead of before it | **As strict,** with the same faults and assertions |
| | be47b5c and 1ba235f each marked a test that had passed | **Open:** their fixes were withdrawn. The marks are strict, and the assertions after the first failing one do not run. |
| `test_warm_restart.py` | Imports, and a new test | **As strict** |

The author of two new assertions reported that it had loosened them before their first commit. Neither the log nor this journal identifies them.
The likeliest are two waits of 61c6e39 in `ExtraSessionTest`, which were traced:

| Test | Trace | Verdict |
|---|---|---|
| `FiltersReturnAfterOneTransferAndStayInUse` | The filters return 20 ms after the transfer, and nothing was checked for 200 ms | **Made stricter:** they must return within 200 ms, and stay in use from then on |
| `FilterThatReachesOnlyACopyGetsAllSessions` | The filter lacks sessions for 30 ms after the copy is complete, and the test allows 250 ms | **Kept,** as the bound of the neighbouring tests. It counts from the complete copy, so it omits the 1.3 s before, in which that filter is cut off from the holder and serves without those sessions. The filter later withdraws for 1.2 s although it has them all. |

## Changes after bee88f8

A model reviewer who had written none of them read each commit that removed or changed a line of a test, up to 95fce4f. No scenario changed.

| Test | Change | Verdict |
|---|---|---|
| `stop_all_nodes` in `tests/independent` (f957093) | 3 of 7 nodes must exit at once, instead of 4 | **Replaced,** by a looser bound. The fourth exit left no insert quorum, although SIGTERM must wait if it would break the quorum. Three is the most that may exit. Neither form fails if more do; `StopQuorumTest` checks that. |
| `GrantedDrainsKeepTheInsertQuorum` (f957093) | It requests a stop, as SIGTERM does, instead of a drain | **As strict** for stops. It no longer covers a kill after a granted drain, which is a crash. |
| `CrashLoopHoldsExpiryOfAFullTableOnlyUntilItEnds` (4930185) | One filter is killed first | **Replaced.** Its old workload fails, because it required the absence of the backoff that release 0.1.0 promises. Every assertion remains, and `RejoinBackoffTest` has both released tests with their limits. |
| `PacketThatWaitedAtAPausedNodeRevivesNoSession` (b0ca720) | The test itself marks the hit as outdated | **Narrower,** with the same timing and assertion. `InputAgeMonitorTest` covers the mark, but `node_test` passes if both workers ignore it. |
| `SummaryThatAShortCutLosesIsResent` (f9ba375) | The name moved to a test of the worker | **As strict.** The old body is still an expected failure, as `SummaryThatIsLostWithoutASilenceIsResent`. |
| `OnlyAChangeOfItsDependenciesOutdatesASessionCheck` (6d8cc2b) | The pushed prefix contains the edited servers | **Replaced,** with the same assertions. The first had required hazards-1. `SessionCheckTest` has the unrelated prefix, but only for a push after an edit. |
| `test_known_merge_issues.py` (10a0999) | No marks, and a case with reused tuples | **Stricter.** The old case keeps its 40 ports. |
| `LookupFromANarrowServiceExpectsItsReply` (932ea10) | Three DNS queries instead of the byte 01, which must now make no hint | **Replaced.** That byte is no look-up, and a hint for it would follow any answer to a reflection. |
| `test_restart_after_an_unfinished_upgrade_succeeds_only_once_the_builds_are_equal` (a38da43) | Exit code 1 instead of 0 while two builds run | **Replaced,** as the manual defines that code. It still requires no blame of the command, and 0 for equal builds. |
| `RemovesABlockOnlyIfATrackerWithSessionsWouldHaveListedIt` (3611ba5) | The block's server is `all` | **As strict.** No real block has the `server` of a session. |
| `RangeContainsALastPacketAtACutOffFilter`, `ReturnToTheFirstClassIsNoPacket` | They supply the events that the recorder writes | **As strict** |
| `PlayerAtAReflectorPortLosesNothingWithoutAFlood`, `ReorderedJoinsUnderAFloodCannotFillTheReassemblyMemory` | Moved, and harder cases took their marks | **As strict,** with their workloads and limits |
| `OnlyUnexpiredExtraSessionsStayDirty` (de4737b) | A warm start keeps unexpired extra sessions | **Replaced.** The old test required their loss, against P1. It still requires that every other dirty bit and unreplicated entry is dropped. |
| All others | Marks removed, tests moved, or assertions added | **As strict or stricter** |

These tests pass, and fail with the named part of their fix disabled:

| Commit | Disabled | Failing tests |
|---|---|---|
| f9ba375 | The resend; the detection of a silence | `SummaryThatAShortCutLosesIsResent`; `TrackerIsBrieflySilentAfterOneLostPoll` |
| 94cc4ff | The move of the bound; its condition | `PausedTrackerDoesNotDelayTheLastPacket`; `KeepsTheBoundOfAPacketAfterTheStart` |
| 9e7b6c6 | The probe; the wait for it | The first two of `EditOrder`; the third |
| 196ff4c | `include_absences` | `RangeContainsALastPacketAtACutOffFilter`, `ExtendsOnlyTheRangesThatContainTheReturnOfALostNode` |
| a3b465b | The excess burst; the single renewal | Both `…PassOnceAFloodHasEnded`; `StreamWithAConstantIdentificationResumesAfterADroppedFragment` |
| 10a0999 | All | The four cases of `test_known_merge_issues.py`, in 3 of 3 runs |

Two parts are not covered. `node_test` passes if `WorkerPool` omits `silent_trackers`. No test of `replication_test` needs `withdraw_edit`, although without it
the first test of `EditOrder` fails for stalls of 25,008 to 25,099 ms.

## Changes after bb239c3

A model reviewer who had written none of them read the changes to `tests` up to **0bf3d21**. `scenarios`, `lab` and the simulator did not change.

| Test | Change | Verdict |
|---|---|---|
| `test_promises_hold`, `test_promises_hold_under_faults` (4728afc) | Some violations of `p6-server-total` are an expected failure | **Weaker, and the mark is wider than its bug.** It requires unused tokens in the preceding 5 s, but a passing run had at least 50 at every second, also without a fault. A burst of 250 flows, added to that record at 16 times, broke the check at 14, and 13 of those counted as expected. Bursts of 350 always failed, as does any other violation. **Narrowed since:** it [requires a pause of the flood](totals-1-repeated-burst.md). |
| `test_real_clients.py` (f1924b9) | The flood has 512 sockets instead of 64, and a higher priority. Both marks are gone. | **Stricter.** Rate, packets and assertions are unchanged, and the marks covered every assertion. The flood is now always even, also in `test_changing_paths.py`. The [reset on overloaded cores](ci-1-no-invalid-first-packet.md) has only a presumed cause. |
| `ImagesThatReturnOneAtATimeKeepTheirSessions` | It waits 250 ms, and then checks every node, the exact count and the expiry | **Weaker in one point,** stricter in the others. Its old assertion still fails: when all nodes are `ready`, voter 0 has 5 of 15 sessions, and the rest follow 14 ms later. |
| `BatchesWithDifferentChangeLogsHaveDifferentIds` | `RuleBatchTest` replaces it | **As strict.** The old test demanded one particular fix. `FormerPrimaryDoesNotApplyAConfirmedRequestAgain` checks the effect, and fails if `find_content` ignores the view. |
| `DiskFromBeforeARestoreUndoesNoEditAndNoSessionAtAPowerCycle` | The mark remains only for a voter | **Stricter.** One mark still covers both the rules and the sessions. The fixture simulates the restore mark; `test_restore.py` checks the real one, but not at a power cycle. |
| `test_import_faults.py` | Mark removed | **As strict.** Without the fix it failed in 3 of 3 runs. It accepts any 503. |
| `test_first_rollback.py` | It requires the refusal that it had accepted, and then a rollback by version | **Stricter** |
| `RefusedStopStaysRefusedWhileAnotherFilterRestarts` | Moved, and a harder case took its mark | **As strict.** `NewStopIsGrantedIfTheInsertQuorumIsAlreadyLost` requires the grant that makes that case fail, so a fix must replace it. |
| The lab's router (00b6854) | It shares the nodes' `BfdTransport`, and so defers a timeout after its own stall | **No check is weaker, but the router is more tolerant.** It accepts a node's silence for longer by its own stall, up to 120 ms instead of 60, also if that stall is too short to be recorded. The checker excuses packets for no longer than before. Fewer withdrawals in the lab therefore say nothing about BIRD. |
| All others | Marks removed, tests moved, or assertions added | **As strict or stricter.** Each other new mark covers only its test's last check. |

## Changes after 0bf3d21

A model reviewer who had written none of them read the changes to `tests` up to **72b01ba**, the last reviewed commit. `scenarios`, `lab` and the simulator did not change.

| Test | Change | Verdict |
|---|---|---|
| `repeated_burst.py` (704e952) | The expected failure also requires a pause of the flood | **Stricter,** because the old conditions remain. It is still weaker than the release. It infers the pause from admitted packets, so a filter in use that wrongly drops them looks the same. |
| `test_any_other_excess_fails` (704e952) | Its records have a pause throughout | **As strict.** Each case must still fail by the old conditions. |
| `VethTest` (2321e85) | The sending interface has a `pfifo` qdisc | **As strict.** Packet counts, deadlines and assertions are unchanged. The queue precedes XDP, so it hides no drop by the program or its socket. |
| `ReturningImageTest`, `HoldHistoryTest` | A fixture's constant became a parameter | **As strict.** Each default is the old value. |
| `recovery_source_test.cpp`, `refusal_cache_test.cpp`, `test_history_timeout_decrease.py` | Moved, and four marks removed | **Stricter.** The assertions are unchanged. |

## Checks that are still weaker

The product fails the released form of these checks. An expected failure shows each excess.

| Check | Excess | Expected failure |
|---|---|---|
| `p6-initial-burst` | A burst for each flooded service, and at each restart | `test_server_total_holds_when_a_flood_begins`, `RestartsOfAFilterAddNoBurst` |
| `p6-server-total` under pytest | Up to 1 s of the rate, within 7 s after a pause of the flood | `ServerTotalHoldsWhenAFloodResumes` |
| `StartWithABurst` | A filter's buckets start full | `FilterStartsWithoutABurst` |
| `budget_divisor_test.cpp` | 1.6 s of burst instead of 1 s when 15 filters come into use | `FiltersThatComeIntoUseAddNoBurst` |
| The lab's budget, below 4 per second and filter | 7 flows instead of 5.5 at a share of 0.5 | `LowRateAddsAtMostFourFlowsPerFilter` |
| `server_load.cpp`, from 90% of the site's budget | 3 of 40 clients join a server whose flood is a fifth of its budget. P4 permits that. | `FloodAboveTheSiteBudgetBlocksNoJoinWithinAServersBudget` |
| The simulator's forced recovery | A needless wait | `TwoRestartedVotersRecoverWithoutAStoppedFilter` |

The other points of the second to fourth review are no weaker than in the release:

| Point | State |
|---|---|
| `joins.cpp` excuses a copy to a stopped tracker | **As strict.** The release excused every join from 100 ms before any fault of a tracker until 1 s after it was ready again. |
| Seed 97740 | **As strict.** It uses no pattern, so its faults are unchanged. |
| Seeds 306059 and 303562 | **Restored,** although the release lacked them. Each now also runs with every pattern that it selected while there were 24 to 48. Whether they still fail without their fixes was not checked. |
| The loopback token without root, the hold for class moves, and the router without probes | Gaps in new tests. The release had none of them. |
