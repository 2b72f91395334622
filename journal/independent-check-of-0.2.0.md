# Independent check of the limits and the changed tests of 0.2.0

A known issue may become a documented limit only if no design avoids it, and a changed test must be as strict as the one that it replaces.
The verdicts below are model-labelled. The model had written none of the changes. It read the differences from commit 6a3d1eb and ran
nothing, so the designs that it names are untried. Rows are those of the known issues in that commit's README.

A limit is agreed if avoiding it needs information that no node can get, or would break another documented guarantee. It is rejected
if its wording also covers an avoidable case.

## Agreed limits

| Row | Reason |
|---|---|
| 4 | A backup route and a covering route that loops look alike to the router; two old tests demanded opposite results for one input. The sysctl declares which it is. |
| 5 | A router that ignores BFD gives no signal, and silent sessions look like moved ones for any finite wait. |
| 12 | The stopped filter may have restarted behind a partition and be the last holder, so not waiting would break P1. |
| 23 | The filter has the same inputs as in the rejoin that P1 demands. Limit 2 already said so. |
| 26, rest | Without a quorum, the crash of most filters looks like a partition. |
| 36 | After any finite timeout, the remote's segment equals a forged one, which P6 must drop. Default keepalives from the remote therefore do not save such a connection. |
| 38 | The packets equal those of a server's own socket at a port that was once listed, which an older test requires to get a session. |
| 39 | No node can recover a packet that no surviving node received. Only a second mirror copy helps. |
| 44 | Sessions are never evicted and a busy service looks like a flooded one, so P4 needs a reserve. Its size is a choice. |
| 51, 52 | A cut-off node that a router still uses looks like a dead one, and may be the only witness that P5 needs. |
| 54, stalls | A stall as long as the detection time is the failure that BFD must detect. The row's unknown cause was never reproduced, so nothing shows that it is fixed. |
| 65, power loss | Avoiding it needs a sync before each session, and a slow disk must not delay sessions. The answer names the gap. |
| 69 | Power loss: the same reason. Every copy damaged: nothing is left to read. Stopped clock: no input differs. |
| 73, site budget | The clients and the flood have the same evidence, and P6 admits only a part of them. |

## Rejected limits

These remain known issues. Their exceptions were taken out of the promises again, and each has an expected failure.

| Row | Design that avoids it |
|---|---|
| 6 | The delay is the holder's serial key exchanges. Keep the old connections open beside new attempts, or resume TLS sessions. |
| 7 | An index of each filter's extra sessions makes the transfer depend on the difference, not on the table. |
| 9 | Ask the router: a query to the filters' tunnel address reaches a filter in use, even one that is cut off from the nodes. |
| 25 | In the tested case the added voter runs, and its messages are refused. Wait for it once it is heard, or while `cluster.toml` lists it. Only a rollback of whole machines beside a partition is unavoidable. |
| 65, killed processes | Keep the unwritten records in shared memory. |
| 67 | Store the list of timed blocks once instead of in every segment. |
| A second router has BFD only with cut-off nodes | Let new sessions wait, as expiry does for the same ambiguity in row 51. That stops joins while a router and a filter are both dead, which the promises permit; an exception to P1 they do not. |
| A partition passes up to twice a weak or fragment limit | Count a silent filter as using its share, as 6a3d1eb did, until the trackers report it as unused. |

The manual of 6a3d1eb also kept a flood below twice such a limit in every second. That now needs at most 16 filters or a short delay
between them: 64 filters at 20 ms pass 3.5 times the limit. The old bound was never tested with a delay.

## False hints of expected replies

A reordered or lost mirror copy makes a server's answer look like a request. P6 and P7 hold as worded: a hint is no session, it has a
budget, it skips only `deny` rules with a `source`, and the filter that admitted the flow ignores it. The other filters still accept it
for 5 s, and rank its address above a flood for 15 minutes. The checkers' probes are denied by TTL or payload, so they no longer
show a false hint, and no test with real processes bounds their number.

## Changed tests

Most changes are as strict, or follow an intended change. The lab's checker and `tests/independent` excuse less than before.
The lab's count of the site's new flows omits closed ports, correctly: those packets use the budget for replies.

Five weakenings were repaired after the check: the simulator's excuses for slow or full disks and for backoffs, a deleted bound on the bytes
of a donor search, and deleted tests of IPv6 destination options and of a push that two primaries made. These checks remain weaker:

| Check | Change |
|---|---|
| Simulator, revivals | A resubmission counts from the first expiry at any node, not from 120 ms before this one |
| `BusyFiltersDivideTheLimitWithMaxMinFairness` | Large demands are checked to 0.01 instead of 0.001 |
| `ReportsPerFilterDoNotGrowWithTheFilterCount` | 1,000 reports per second instead of 200 |
| `soft_state_fuzzer` | It no longer asserts that a report gives a filter at most the limit, and a report may take the equal share away for 0.5 s |
| Simulator, convergence | With the extended faults, the timeout starts again after a backoff of up to 36 s, as the new backoff requires |
| Interleaved fragments of one session | 1,000 datagrams instead of 4,000, because the buffer is bounded per source |
| Fragments in `tests/independent` | No stray fragments from a session's address, so only unit tests check that budget beside a silent filter |

Not read: most tests that are new in 0.2.0, the new scenarios, the fixtures, and the product's source apart from hints.

## Second check: sites, recovery and limits per source

The verdicts are model-labelled, by the same criteria. The model wrote none of the changes, read the differences from 1ebc595 to 0f38e02, and ran nothing.
Not read: new test files, most fixtures and the product's source.

| Agreed limit | Reason |
|---|---|
| BGP's reaction; networks that prefer a backup announcement | No node observes remote routes |
| Diverged filters stay in use while fetching | Neither can replace the other |
| Inserts wait beside a silent filter, which keeps its share | The designs named above |
| A router forwards no query; whole machines roll back while an added node is silent | No input differs |
| Hash collisions in proofs | Bounded evidence collides; its width is a choice |
| 64 filters, all 20 ms apart, exceed twice a limit | Lossless moves need 2.2 times; 2.9 is not proved minimal |

| Rejected limit | Design that avoids it |
|---|---|
| P5 counts from the second voter's load | Ticks that catch up, for loads within the bound |
| P5 ignores a withdrawn site | Hold expiry, as for a lost tracker, until the table or a quota is nearly full |
| Admission budgets are divided equally across sites | Borrow by reported usage |
| Bursts at low shares | One bucket for all services and ranks |

| Changed test | Verdict |
|---|---|
| `SlowRecovery` | Weaker: the failing 2 s case got a later deadline |
| Pattern `last-holder` | Weaker: a partition removes the failing workload; classify it as limit 3 instead |
| Simulator, clock stops | Weaker: one unaware router excuses the filter at both |
| `test_protection_evidence.py`, `scale-active-sessions` | Weaker: thinned mirror; 15 clients instead of 5 in the former |
| The lab's send order | Weaker in overload: players are no longer last |
| `SlowPrimaryOfSeventyTwoNodes…` | Same assertion, but its 7.6 s wait avoids a failure at 8 s |
| `ResumedHolder`, 9 ms instead of 24 | Intended and measured; only the X25519 test guards the fix. Unmeasured above 16 filters. |
| Scenarios' shorter timeouts | Intended; memory figures are not comparable with earlier ones |
| Refresh waits, history bounds, crashed and stalled shares, TCP quotas, volumes, declared routers, the paused filter's full disk | Intended |
| Simulator: last filter's return, 2 ms after a BFD start | Follow limit 2 |
| `test_server_lookups.py` | As strict: same assertions, replies are now required, and retransmission is documented |
| Simulator: revivals, convergence, hidden routers, mirror gaps; partition and burst bounds; the fuzzer's upper bound | Stricter than 1ebc595 |
| Other edits | As strict |

| Overstatement found | Open case |
|---|---|
| Loss "only in these cases" | Lossy upstreams, overload, unanswered queries, rolled-back machines |
| "Only failures and forced stops leave fewer" | A lapsed grant |
| New sessions wait for cut-off filters | Not for a withdrawn site |
| The known issues | They omit two unexplained failures of `p4-challenge-admits-client` |

## Third check: routers, upstream and tenants

The verdicts are model-labelled, by the same criteria. The model read the differences from f719d86 to 067abc1e in the tests, the lab's checker, the scenarios and the promises
that existed at f719d86, and ran none of them for this. Not judged: new test files, and its own addition to `test_upgrade_rollback.py`.

| Weaker check | Change | State |
|---|---|---|
| `test_half_open_flows_and_ordinary_joins_cause_no_hints` | Unchanged, but an expected failure that is not strict, so none of its assertions can fail the suite | Open; a known issue |
| `p4-challenge-admits-client` | It rightly omits connections that only its own relay delayed, but nothing bounds their number, and no mutation has a refused second SYN | [Repaired](record-check-sites-and-tenants.md#changes-to-existing-checks) |
| Pattern `last-holder` | An excused loss of a session could hide a lost rule set | Repaired |
| The lab's joins | Those that failed during an agent's backlog were ignored | Repaired: they are undecided |

| Other changed test | Verdict |
|---|---|
| `last-holder` without its partition; clock stops per router; mirror gaps beside changed timeouts; the wait of 8 s for refreshes | Stricter: they repair findings of the second check |
| `test_protection_evidence.py`, `scale-active-sessions`, players last in overloads | Stricter, likewise |
| Seeds 401299 and 449685, `ServerTotalHoldsAtALowShare` | Stricter: no longer expected to fail |
| `scale-changes`, 22 s instead of 26 s | Stricter: more changes per second |
| Version checker, seed 440309 | A wrong test, corrected: the same three ticks, counted from the node's tick instead of a stale sample's |
| Forwarding checker, seed 3303456 | Corrected: a filter replaces another at a router only once it has a session with that router, as limit 2 says |
| `p3-no-rollback` | Corrected: the same content ran under a later number, and no set ran between. No mutation covers this. |
| `SessionsExpireWhileASiteIsDead` | Intended: expiry now waits, and three tests replace it |
| Campaigns with sites or extended faults | Intended: routers forward queries in odd seeds, which halves the runs without them |
| `…AfterASlowReturnOfASite` | A new expected failure, which any violation in any of its five seeds satisfies |
| Generated router set-up, FRR, scopes of routes, fuzzers' seeds, other edits | As strict, or only added cases |

| New limit or exception | Verdict |
|---|---|
| A withdrawn site's hold ends at a nearly full table | Agreed: otherwise a dead site stops new sessions everywhere. The 90% is a choice. |
| It also ends for all services at one full quota, or the weak cap | Rejected, and now a known issue: hold the other services and the strong sessions |
| An answered SYN is refused for 0.5 s after a filter has left | Rejected, and now a known issue: reserve tokens for answers while shares change |
| A customer's `block` rule drops a session's packets | Intended |
| Undiverted addresses are not filtered; a blackhole drops everything | Agreed: the operator chooses them per prefix. The promises omitted both, and now state them. |
| A FlowSpec rule meets traffic that begins after it with the flood's headers | Agreed: the provider sees that traffic before any node |
| A restore revives revoked tokens | A known issue. A restore that drops all tokens avoids it, but each customer then needs a new one. |

`p6-initial-burst` still changes no verdict. Its row had been removed from the known issues, and is back.

## Fourth check: two marks

Model-labelled, from reading the differences between 067abc1e and 8ab707ca.

| Change | Verdict | Repair |
|---|---|---|
| zebra's `--v6-rr-semantics` | Intended | |
| The mark in `test_upstream.py` | Weaker: any missing session of the server's flow triggers it, and skips the later checks | Pause the flow for over 1 s, require the session and the narrower rule, and mark at the end |
| The mark in `test_promises_hold[survivors]` | Weaker: any rollback of a degraded filter within 0.25 s qualifies | The bug is fixed, and the mark is removed |

## Fifth check: P5's late bound, budgets and deleted known issues

The verdicts are model-labelled, by the same criteria. The model wrote none of the changes, read the differences from 21649fcb to 3d8a60f2, and ran nothing,
so its repairs are untried. `lab/checker` and `bench/scenarios` are unchanged, and `scenarios` changed in one comment. Not judged: new test files.

| Weaker check | What now passes | Repair |
|---|---|---|
| `…AfterASlowRecovery` is deleted, and `…AfterASlowRestartOfTheSite` passes with P5's new bound | The late expiry that both showed. The product still has it. | See the rejected limits below |
| Simulator, late expiry | Every snapshot that leaves under two loaded voters, or no loaded filter, restarts the bound, even without a fault. A load ends only with its verification, so the protocol's own waits count as loading. | Count only a process's first load, and loads that began during a fault |
| Seed 3604386 left `…AfterASlowReturnOfASite` | Its cause, a probation that restarts the hold, is [open](late-expiry.md) and has no test | An expected failure that scripts the probation |
| Simulator, restores | After a corruption at any node, two starting voters may discard intact images, and the operator restores the site | Count a disk as lost only at a node that was corrupted |
| Simulator, revivals | A corrupted entry revives its expired session on other nodes. The excuse needs the same session and tick, but the promises say that damage does not spread. | State that exception in the promises |
| `p4-challenge-admits-client` above 4 filters | Any failure of the repeated address, which makes half of the connections, in any number. No pytest run has over 4 filters. | Excuse only a refused answered SYN, and bound their fraction; or use a budget of 50 per filter |
| `p6-server-total` | A steady excess of 17 to 32 packets with 4 filters. That is the manual's unchanged bound, but no recorded run needed it. The check is stricter at the start and at returns. | Keep 4 per filter, beside 25 per return |
| `p3-cap-limits-heavy-session` | Under one packet more than the manual's cap and burst. The bound was rounded up after two failures. | Lower the burst by one packet, or state that packet in the manual |
| `stop_all_nodes` | The old count was wrong once a voter has exited. The new one also accepts three voters and two of four filters, which is one needless refusal. | Expect the old count while every voter runs |

| Other changed test | Verdict |
|---|---|
| `test_half_open_flows_and_ordinary_joins_cause_no_hints` | Stricter: it could not fail before. Its mirror now sends a cause before the answer, as a router does. Unit tests cover reordering and a lagging tracker. |
| `test_upstream.py`, `test_promises_hold`, `test_promises_hold_under_faults`; the deleted `repeated_burst.py` | Stricter: no expected failure is left, and `p6-initial-burst` now changes the verdict |
| The bound on late relays; the mutations `refuse_answered_syn` and `burst_each_service`; the blind exchanges' addresses; `KeyFilterHidesNoSession` | Stricter |
| The four other seeds of `…AfterASlowReturnOfASite` | Stricter: each must pass. The new expected failure names its one assertion. |
| The bridge's address in `agent_site.py` | As strict: the assertions are the same, and the power loss is now silent in every run |
| `--keep-tokens` in the revocation test | As strict: without it the 401 would prove nothing. `test_backup.py` covers the new default. |
| `p1-stays-usable` after a pause | A wrong test, corrected: the protocol demands that withdrawal. The statuses must show the lag, and the router must keep a route. |
| `NearlyFullQuotaExpiresWhileASiteIsDead` | Intended: two tests require the opposite, and that the quota has room after the site's return |
| The recorder's sites, voters and tenants; fixtures; other edits | As strict without the new options, or only added cases |

Eight known issues were deleted or narrowed:

| Known issue | Verdict |
|---|---|
| Late expiry after a recovery or a restart | **Rejected limit.** The [proof](late-expiry.md#no-bound-can-count-from-a-restart) holds for a load of over 2T + 2 s, where T is the idle timeout, given that a power loss must not empty the table. It justifies about T after the load, not another 2T + 2 s. The two tests load for 2 s and 1.6 s with T = 1 s, which it does not cover, and the journal names a design for them. Its argument for a recovery rests on the manual. The second check rejected the same limit. |
| Late expiry after a site's return | Partly fixed, and the rest is still listed. The row does not name the probation. |
| A refused answered SYN | The listed trigger is fixed. **Rejected limit:** the manual now allows such a refusal at any time below a share of 50 per second, and nothing shows that reserved tokens would not avoid it. At a budget of 50, [9% are refused](budget-bursts.md). |
| False hints | Fixed for a usable tracker, except for [a race between workers](false-hints.md#waiting-for-a-lagging-tracker), which neither the known issues nor the manual state. The limit for an unusable tracker is agreed, as in row 39. |
| A server's own flow has no session | Fixed. The new limit is agreed: two workers' inputs have no order, so a program's clients at a closed port get weak sessions. A test shows that P7 holds. |
| A full quota ends a withdrawn site's hold | Fixed. The quota now refuses new sessions until the site returns or is removed, which P4 permits. |
| An older rule set after an empty disk; a server's total | Fixed, each with new unit tests |
| A restore revives tokens | Fixed. The manual states that `--keep-tokens` and the backup's `admin.token` still do. |

The known issues omit that filters [left `ready` without a fault](record-check-sites-and-tenants.md#verdicts) in 3 of 5 runs with sites, for a cause that is not isolated.

### Repairs after the fifth check

No product code changed, and a [later check](record-check-7e67627.md#review-of-the-test-repairs) found the changed tests stricter.

| Weaker check | Repair |
|---|---|
| The two late expiries | Made. `…AfterASlowRecovery` and `…AfterASlowRestartOfTheSite` are expected failures again, against the bound from the restart. P5's text still counts from the load. |
| Simulator, late expiry | Made. A snapshot restarts the bound only if it began during a fault, or is a process's first load. Such a load still ends only with its verification. |
| Seed 3604386 | Made. It still fails, as `…AfterAProbationOfASite`. `…AfterAProbationOfAllFiltersOfASite` scripts the probation; the same crashes meet the bound with a table that is 94% full. |
| Simulator, restores | Made. A discarded image counts as a lost disk only at a node whose own table was corrupted. |
| Simulator, revivals | Made. The promises state the exception. |
| `p4-challenge-admits-client` above 4 filters | Made. Only a refused answered SYN is excused, for a tenth of the repeated address's challenged connections, or for one. The two records with refusals have 3 of 55 and 1 of 6; the second failed a first bound of only a tenth. |
| `p3-cap-limits-heavy-session` | Made. The manual states the rounding. |
| `p6-server-total`, `stop_all_nodes` | Not made |

The refusal of answered SYNs at a low share, which the check rejected as a limit, remains. The race between workers that causes false hints was not examined.
