# Full buckets exceed the bound of a budget (partly fixed)

**Found by:** a check of release 0.1.0 in `tests/independent`, once a model had [restored](weaker-fault-tests.md) it.

**Symptom:** When a flood began at three services, their server got up to 0.75 s of its rate more than rate × (T + 1). Eight restarts of four filters
within 5 s added 1 s to the fragment budget.

A model tester (returns) found a third trigger, which e7f5b50 introduced: when 7 of 8 filters regain BFD after 4.5 s, about 4,390 packets pass in
3 s against a bound of 4,120. The routed filter had taken their shares while they kept full buckets.

**Cause:** Each service has its own burst (K20), and a restarted filter has full buckets (K12). Release 0.1.0 had one bucket, which started empty.

**Fix:** A filter that gains its share, after a start, a drain or the loss of its routers or membership, has a slow start of 1.125 s. It keeps
the uncontended burst of 0.3 s, so K12 does not return. The ranks' further tolerances grow gradually, and a contended token costs twice as much,
which repays the whole burst. So returns no longer add up. The cost: a flooded budget of that filter refills at 55 to 73% of its share meanwhile.
The tester's case was not rerun.

**Still open:** Until it is repaid, the burst can coincide with that of the other filters. Fragments of sessions are exempt, because a drain must
cost no packet, and so are shares below 27 per second, whose tolerances are whole tokens.

A server's total is not fixed. One attempt slowed a service as soon as its competitors had 0.2 s of debt, and counted slow tokens in full for packets without
evidence. The excess fell from 45 packets to 4 at two filters, but did not end: a service's first 64 attempts look like those of a quiet one, which must
pass. It was reverted. Empty buckets after a restart would bring back K12.

**Test:** `SlowStart.*` and `BudgetShare.StartsAgainOnlyAfterAnotherProcessHadIt`.
`test_server_total_holds_when_a_flood_begins` and `FiltersThatReturnAsAFloodBeginsAddNoBurst` are expected to fail. The check
`p6-initial-burst` takes only an excess of up to one second of a filter's share at those moments; any other fails the run.
