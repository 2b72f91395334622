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
