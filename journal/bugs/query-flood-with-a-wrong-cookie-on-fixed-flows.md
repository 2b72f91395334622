# A2S requests with a wrong cookie bypass the cache if their flow is fixed

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** Filters answer a flood from the cache, also one of foreign cookies (docs/query-cache.md).

**Symptom:** With 300 such requests per second from 6 flows at a `goldsrc` port, 0 of 20 joins and browsers were answered (2 of 2 runs). With 5,000 per second from
12 flows at a `source` port, 40,500 reached the server in 20 s (2 of 2).

**Cause:** `QueryResponder::may_have_server_cookie` accepts a flow in `admitted_queries`, and each query that passes for this reason renews the entry.
`AbsorbsAFloodOfReplayedCookies` has only random sources.

**Controls:** With random sources, 20 of 20 are answered, and 2,000 reach the `source` server. On 503db637, 1,300 reach it.
