# The query cache

## Problem

Under 20,000 queries per second, 2 to 64 of 200 single Bedrock, FiveM and Minecraft queries were answered. A single query has no
evidence that a flood's packet lacks, so no ranking helps. A2S passed only for clients that answer two challenges: the filter's, then the server's.

## Where replies come from

| Option | Result |
|---|---|
| Trackers copy every query reply from the mirror | Rejected. 45,000 servers × 3 queries × 300 bytes every 2 s is 20 MB/s to each filter without any attack. A `getinfo` reply repeats the attacker's argument, which can inject keys into what everyone then gets. A flood of A2S or Minecraft handshakes causes no reply worth caching, so the cache stays empty when it is needed. |
| Probes from the flood's own source addresses | Rejected. An attacker who owns that address sees the probe's nonce. Quake 3 and Source also limit each address, which the attacker can spend. |
| Probes from unroutable addresses, only during a flood | Chosen. The tracker's test is one comparison, an idle site costs nothing, and a MAC makes verification stateless, so one filter's probe fills every filter. |

The cost is that a server's firewall may drop `192.0.0.192/26`. The port then has the ranks alone, as before.

## What was wrong in the first design

- **Answering only what the budget refuses.** ioquake3 answers 10 queries per second in all (`SVC_RateLimit`), so the tenth of browsers that got a token would have been lost.
  A Minecraft client that got the server's token could not have used it at the cache either. The cache therefore takes all queries of a flooded port, and has a meter of its own, because the budget then recovers.
- **Assuming that a probe is answered.** Beside 2,000 admitted queries per second, ioquake3 answers one with a chance of 0.5%. Filters now pause the flood together, by the cluster's tick.
- **Starting only above the budget.** 200 `getinfo` per second are a tenth of the budget, and twenty times what ioquake3 answers. Those queries now have a `flood_rate` of their own.
  A lower budget would have done the same, but at 10 per second a filter of 16 refuses the second query of a single browser.
- **A restarted filter started empty.** It sent its third of the flood to the server until it had measured it, and `getinfo` fell to 440 of 450. Filters now hand over their replies, with their ages.
- **One second of burst per address.** GameDig lost 1 of 10 `getstatus` replies in a row, because each of three filters had room for only three. The burst is now 4 s; the rate is unchanged.

## The site's limit against the 99% target

Quake 3 and RakNet have no challenge. To answer 99% of single queries from random sources, a filter must answer 99% of the flood, so the target holds exactly
while flood rate × reply size is under the site's limit. No design avoids that. The choice is what a reflector is good for:

| Victim | Through the budget of one server (2,000 × 330 bytes) | Through the cache, all flooded servers together |
|---|---|---|
| One address | 660 kB/s | 8 kB/s |
| One /24 | 660 kB/s | 128 kB/s |
| 200 networks at once | 660 kB/s per server | 25 MB/s |

A flood from random sources hurts nobody and meets only the last limit, so that one can be generous. 25 MB/s is a twentieth of what the site's
`packets_per_second` lets servers reflect, and covers the measured flood of all four protocols twice. Above it, queries fall back to the ranks, where three attempts still pass a random flood.
A query over its address's limit is dropped instead: forwarding it would make the server send the same bytes.

## Not built

- Replies in several datagrams, such as most `A2S_RULES`. Verified clients still reach the server for them.
- Limits that filters lend to each other. One browser's query needs one reply at one filter, which an equal share always has room for.

## Cost while unused

`filter_benchmark`'s `flood_heavy` under Callgrind, with 200,000 sessions, takes 135.8 million instructions in `classify_batch` with the cache's hooks and 136.0 million without them.
Five alternating timed runs on a busy machine differed by up to 35% within one build, so they resolve nothing. A session's packet reaches none of the hooks.
