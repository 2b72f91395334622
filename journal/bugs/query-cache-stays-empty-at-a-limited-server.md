# The cache often stays empty at a Source server that limits its replies

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** Filters pause a flood so that such a server answers a probe (docs/query-cache.md).

**Symptom:** The server had a token bucket of 30 or 60 packets per second, and the flood 3,500 `A2S_INFO` per second. In 9 of 18 runs, 0 of 20 joins and at most 2 of 20
browsers were answered from 17 to 25 s into the flood. The settings were 30 and 60 per second with three filters, and 60 with eight.

**Cause:** By reading only: `has_reaction` in `send_due_probes` counts a challenge. If the server drops the probe with the cookie, no filter repeats it within the pause.

**Controls:** On 503db637, 2 of 18 runs failed. A server without a limit passed.

**Fix:** [Repeating the probe in the pause](query-cache-bypassed-by-its-fallbacks.md) was not enough: each repetition started without a cookie, took the server's only token,
and so had its successor dropped. A repetition now has the cookie of any filter's unanswered challenge of the last second. While the
flood's own query has such a challenge, the pause has no probes for the other queries, which took those tokens too.

**Test:** `QueryCache.RepeatsADroppedProbeWithItsCookie`. At 30 packets per second, the first pause filled the cache in 6 of 6 runs of the tester's case, against 2 of 6 before.

**Cost:** None. A repetition needs one packet instead of two.
