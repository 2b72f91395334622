# One monitor of a Quake 3 or GoldSrc server loses replies without an attack

**Found by:** a model tester, on commit 1b26e35c, with a loopback cluster of three filters and a mock router and server.

**Promise:** Such a port is flooded above 7 or 20 queries per second, and the cache answers no fewer clients than no cache.

**Symptom:** One socket sent 4 `getstatus` per second, with replies of 1,300 bytes, and got 66 and 67 of 100. The mock had no limit per address. At a `goldsrc` port, 2 of 50
rounds of 4 requests failed at 2.5 rounds per second (2 of 2 runs).

**Cause:** One flow reaches one filter. Its meter has only that filter's share of `port_flood_rates`, and so has the address's limit on reflection.

**Controls:** With one filter, without the cache, and on 503db637, 100 of 100 are answered. On 503db637, 50 of 50 rounds succeed.
