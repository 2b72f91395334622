# A flood at other ports ends the renewal of a port's replies

**Found by:** a model tester, on commit aa1b6bd6, with a loopback cluster of three filters and a mock router and server. Open.

**Promise:** A client may use its Minecraft token for 30 s, and each filter serves 4,096 flooded ports at once (docs/query-cache.md).

**Symptom:** 30 clients got a token in a flood. From 2 s after its end, each of 1,000 `quake3` ports of another server got 36 queries. The probes of the first port stopped during these queries, and 0 of 30
clients were answered 24 s after they got their token (4 of 4 runs, and 3 of 3 with 3,000 ports). One run with 1,000 ports and 14 s passed.

**Cause:** By reading: `FloodedPortTable::find_port` replaces the first entry of a set whose `offered_queries` has no debt, even if the set has unused entries. A port that is only being renewed has no debt, so
one new port in its set, of 1,024 sets, evicts it. Both `renew_replies` and `try_answer_at_port` need that entry.

**Controls:** Without the queries to the other ports, 30 of 30 are answered (2 of 2 runs), and the probes continue.
