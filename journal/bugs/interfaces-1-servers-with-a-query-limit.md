# A light query flood kept players out of GoldSrc and Quake 3 servers

**Found by:** a model tester, on commit f719d86 (interfaces-1 and interfaces-3).

**Symptom:** 0 of 20 browsers and 0 of 20 joins were answered, at 500 queries per second for GoldSrc and 90 for Quake 3.

**Cause:** Those engines count queries and joins against one limit, of 30 and 10 per second. The cache started at 2,000 and 100.

**Fix:** `port_flood_rates` in `profiles/queries.toml` starts it at 20 and 7 for the two profiles. The table is no part of a rule set, so stored sets get it and
earlier releases refuse nothing. Each such port has a meter of one word, outside the table of 4,096 flooded ports, which quiet servers would fill. The meter
tolerates eight queries, because one query is 3 s of the share of one filter in 16. No filter repeats a probe within 1 s of the server's last reaction, since probes count against the limit too.

Source's limit is 60 to 3,000 by branch, so its profile keeps the budget as its rate.

**Test:** The four forms of `QueryClient.IsAnsweredAsOftenAsWithoutTheCache` with a limited server, and `QueryCache.LeavesTheBrowsersOfAQuietGoldSrcServerToIt`.

**Cost:** 2 MiB per filter, and one more memory access per query at those two profiles. A busy honest server of theirs is now answered from the cache, with the filter's round trip.
