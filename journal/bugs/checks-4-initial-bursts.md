# Full buckets exceed the bound of a budget

**Found by:** a check of release 0.1.0 in `tests/independent`, once a model had [restored](weaker-fault-tests.md) it.

**Symptom:** When a flood began at three services, their server got up to 0.75 s of its rate more than rate × (T + 1). Eight restarts of four filters
within 5 s added 1 s to the fragment budget.

A model tester (returns) found a third trigger, which e7f5b50 introduced: when 7 of 8 filters regain BFD after 4.5 s, about 4,390 packets pass in
3 s against a bound of 4,120. The routed filter had taken their shares while they kept full buckets.

**Cause:** Each service has its own burst (K20), and a restarted filter has full buckets (K12). Release 0.1.0 had one bucket, which started empty.

**Fix:** [Closer ranks, an initial debt and a ceiling for the total](../budget-bursts.md). Before that, one attempt slowed a service as soon as its competitors had 0.2 s of debt, and counted slow tokens in full for packets without
evidence. The excess fell from 45 packets to 4 at two filters, but did not end: a service's first 64 attempts look like those of a quiet one, which must
pass. It was reverted. Empty buckets after a restart would bring back K12.

A second attempt, a **slow start**, was in place from 368f088 and was reverted. For 1.125 s after a filter gained its share, the ranks' tolerances
grew gradually and a contended token cost twice as much, which repaid the burst. It refused real players in two ways:
[admitted flows](probes-4-slow-start-drops-admitted-flows.md) lost packets, and [verified clients](slow-start-refuses-verified-clients.md) were refused.
That is worse than one more second of a flood within its budget.

**Test:** `test_server_total_holds_when_a_flood_begins`, `RestartsOfAFilterAddNoBurst`, `FilterStartsWithoutABurst`,
`FiltersThatComeIntoUseAddNoBurst`, `LowRateAddsAtMostFourFlowsPerFilter` and `ServerTotalHoldsWhileFiltersComeIntoUse`.
