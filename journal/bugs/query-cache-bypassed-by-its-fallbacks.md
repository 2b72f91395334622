# Floods bypassed the query cache through its new fallbacks

**Found by:** a model tester, in the [fix for old clients](field-3-replies-of-several-datagrams.md) and [that for limited servers](interfaces-1-servers-with-a-query-limit.md). No release has the first four.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A flood from one /24 reached the server: 0 of 20 joins to Quake 3, and more reflection than the network's limit | A spent limit of the network left each light address to admission | The rate at the port is that of the address or the network, whichever is near its limit | `QueryCache.PassesNoFloodFromOneNetworkToTheServer` |
| One flow that replayed a cookie kept all players out of GoldSrc | Each admitted request renewed the evidence for the next | Such flows have a meter of their own | `AbsorbsACookieThatOneFlowReplays` |
| One socket that polled Quake 3 four times per second lost a third, without an attack | Its filter counted each query once for every filter | A flow's later queries count once | `CountsTheQueriesOfOneFlowOnceForTheSite` |
| At a Source server with a limit of 30 or 60 per second, the cache stayed empty in 9 of 18 runs, instead of 2 | A challenge suppressed further probes, also when the server had dropped the one with its cookie | Not for the flood's own query in a pause | `RepeatsAProbeInThePauseIfTheServerDroppedItsCookie` |
| A dead server was answered for 8 s after two pauses of a filter | Two delayed messages made a new baseline | A baseline moves only after 8 s | `FilterSoftState.DatesAProbeReplyByItsTrackersClock` |
| The same after a pause of a tracker, as in f719d86 | It dated the copy when it read it | It reports no reply for 1 s after a stall | None in the suite |

**Cost:** 0.5 MiB per filter. A flood of a few fixed flows starts the cache only above the port's rate at one filter.

**Later fixes:** [A limited Source server](query-cache-stays-empty-at-a-limited-server.md), [Minecraft tokens](minecraft-token-after-a-flood.md), [fixed flows](light-query-flood-on-fixed-flows.md) and [a stalling tracker](query-cache-beside-a-stalling-tracker.md).
