# A filter that restarts after a flood ignores the cache's Minecraft tokens

**Found by:** a model tester, on commit aa1b6bd6, with a loopback cluster of three filters and a mock router and server.

**Promise:** A client may use its token for 30 s, and a restarted filter gets the replies from the others before it is `ready` (docs/query-cache.md).

**Symptom:** 30 clients got a token in a flood, and used it 10 or 14 s later. One filter restarted 1 s after the flood, and was `ready` before any of them did. It answered
0 of its 8 clients, and the other filters 22 of 22 (3 of 3 runs).

**Cause:** By reading: only a flood sets `active_until` and inserts a port into `FloodedPortTable`. The restarted filter has neither, so `try_answer_at_port` returns before it looks for a reply,
although the other filters still renew it. The server gets the request, and ignores a filter's token.

**Controls:** Without the restart, 30 of 30 are answered after 14 and 28 s. With the restart and without the cache, all 21 clients that got a token are.

**Fix:** While its cache has a fresh reply, a filter answers a query with a valid cookie of any filter, also at a port that is not in its table. The case now gives 30 of 30.

**Test:** `QueryCache.AFilterThatReturnsAfterTheFloodAcceptsTheCookiesOfTheOthers` failed before the fix.

**Cost:** In that time, each query at a port without a flood is matched against its profile's queries with a challenge, and a cookie is verified. This was not measured.

**Still open:** A renewal needs the headers and the next hop of a query of the flood, which no filter passes on. If every filter that had the flood restarts within 30 s, the replies expire.
`AcceptsItsCookiesAfterEveryFilterHasRestarted` is marked as expected to fail.
