# A flood at other ports ends the renewal of a port's replies

**Found by:** a model tester, on commit aa1b6bd6, with a loopback cluster of three filters and a mock router and server.

**Promise:** A client may use its Minecraft token for 30 s, and each filter serves 4,096 flooded ports at once (docs/query-cache.md).

**Symptom:** 30 clients got a token in a flood. From 2 s after its end, each of 1,000 `quake3` ports of another server got 36 queries. The probes of the first port stopped during these queries, and 0 of 30
clients were answered 24 s after they got their token (4 of 4 runs, and 3 of 3 with 3,000 ports). One run with 1,000 ports and 14 s passed.

**Cause:** By reading: `FloodedPortTable::find_port` replaces the first entry of a set whose `offered_queries` has no debt, even if the set has unused entries. A port that is only being renewed has no debt, so
one new port in its set, of 1,024 sets, evicts it. Both `renew_replies` and `try_answer_at_port` need that entry.

**Controls:** Without the queries to the other ports, 30 of 30 are answered (2 of 2 runs), and the probes continue.

**Fix:** Neither needs the entry any more. Renewals are kept by the server's endpoint, with a probe state of their own, and a [valid cookie](minecraft-token-at-a-filter-that-restarts-after-a-flood.md)
is answered at any port. Both sizes now give 30 of 30. Keeping the entry for 31 s was rejected on paper: short floods could then fill the table, and keep a real one from the cache.

**Test:** `QueryCache.AcceptsItsCookiesAfterFloodsAtOtherPorts` failed before the fix.

**Cost:** About 400 bytes more for each of a worker's renewals. A model tester showed that their first limit, 4,096, left a flood without a renewal after short floods at 4,600 ports. The limit is now the cache's 16,384 slots; see `AcceptsItsCookiesAfterAFloodThatFollowsFloodsAtOtherPorts`.
