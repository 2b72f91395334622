# A Minecraft token from the query cache was useless after the flood

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** A client may use its token, or its A2S cookie, for 30 s (docs/query-cache.md).

**Symptom:** 0 of 20 clients were answered 8 s after they got a token, if the flood had ended meanwhile. Without the cache, all that got a token were.

**Cause:** Only the flood's queries caused probes, so the replies expired 3 to 5 s after it. The server ignores a filter's token.

**Fix:** A worker records the headers and the next hop of one query per second of a flooded port whose replies need a cookie, and probes from them for 31 s without
any traffic. A longer lifetime would have shown a dead server for longer, and a probe caused by the client's own query would come too late for a client that does not retransmit.

**Test:** `QueryCache.AcceptsItsCookiesFor30SecondsAfterTheFlood` and `RenewsNoReplyThatTheRulesExclude`.

**Cost:** About 3 probes per second for 31 s after a flood at an A2S server, within its budget. Each worker keeps up to 4,096 records, and reads them every 100 ms.
