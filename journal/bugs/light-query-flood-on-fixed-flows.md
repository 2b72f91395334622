# A light query flood on one fixed flow per filter does not start the cache

**Found by:** a model tester, on commit 113b0d4f, with a loopback cluster of three filters and a mock router and server.

**Promise:** A `quake3` port is flooded above 7 queries per second (docs/query-cache.md).

**Symptom:** At 18 `getinfo` per second in three flows, 3 and 5 of 20 joins were answered. With eight filters and 48 per second, 2 were.

**Cause:** `add_port_query` charges a flow's later queries only once, so each filter allows the whole site's rate.

**Controls:** 20 of 20 with random sources, and on 1b26e35c. 0 of 20 on 503db637.
