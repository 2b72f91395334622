# A light query flood on one fixed flow per filter does not start the cache

**Found by:** a model tester, on commit 113b0d4f, with a loopback cluster of three filters and a mock router and server.

**Promise:** A `quake3` port is flooded above 7 queries per second (docs/query-cache.md).

**Symptom:** At 18 `getinfo` per second in three flows, 3 and 5 of 20 joins were answered. With eight filters and 48 per second, 2 were.

**Cause:** `add_port_query` charges a flow's later queries only once, so each filter allows the whole site's rate.

**Controls:** 20 of 20 with random sources, and on 1b26e35c. 0 of 20 on 503db637.

**Fix:** One filter cannot tell this flood from [one monitor](single-query-flow-counts-as-a-flood.md), so it does what is right for both. A second meter counts each
query once for every filter. While only that one is exceeded, the filter probes and answers, but pauses nothing and leaves a query above the limit on reflection to
admission. It challenges an A2S request only if the flow repeats it without a cookie.

That alone failed with eight filters: none of 468 probes was answered, because each followed the forwarded query that caused it, and that query took the
server's token. Generated packets are now sent first.

**Test:** `QueryCache.AbsorbsAFixedFlowAboveOneFiltersShare`. `RefusesNoQueryOfOneFlowBelowThePortsRate` checks that a monitor gets all of its large replies.
`CountsTheQueriesOfOneFlowOnceForTheSite`, which checks that the server sends them, is marked as expected to fail: one filter has the same input in both tests.

**Cost:** 2 MiB per filter, and a hash of each query at `goldsrc` and `quake3` ports below the highest load level. A monitor above one filter's share causes probes.

**Still open:** Such a flood reaches the server if its replies exceed the limit on reflection, or if its A2S requests vary or have a foreign cookie. That needs a count
that the filters share. With eight filters, whose share of that limit is below even the small replies, the case gives 14 and 19 of 20 joins; with three, 20.
`HoldsAFixedFlowThatItCannotAnswerToOneFiltersShare` is marked as expected to fail.
