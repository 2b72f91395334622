# A Minecraft token from the cache fails once the flood has ended for 5 s

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** A client may use its token within 30 s (docs/query-cache.md).

**Symptom:** 0 of 20 clients were answered 8 s after their handshake, if the flood had ended meanwhile (2 of 2 runs; also on 503db637, which promised 4 s).

**Cause:** Replies are renewed only while the port is flooded, and the server ignores the filter's token. `kActiveDuration` is 10 s, although it is to outlast a cookie.

**Controls:** 20 of 20 if the flood continues. Without the cache, all 15 clients that got a token were answered.
