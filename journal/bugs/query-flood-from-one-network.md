# A query flood from one /24 or /48 bypasses the cache and its limit on reflection

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** The cache sends a victim far less than the server's own budget would (docs/query-cache.md).

**Symptom:** With 500 spoofed `getstatus` per second from one /24 at a `quake3` port, 0 or 1 of 20 joins were answered (2 of 2 runs). At 1,500 per second, a server without
a limit sent a /48 1.47 MB/s and a /24 250 kB/s, beside the cache's 128 kB/s (2 of 2 each).

**Cause:** Since da3234ad, `ReflectionLimiter::charge_reply` leaves a query to admission unless its address exceeds one query per second at the port. It does so also
when the network's bucket is the spent one. The unit test counts only the filter's own bytes.

**Controls:** With random sources, and on 503db637 and f719d86, 20 of 20 joins are answered. On 503db637 the server sends the victim nothing.
