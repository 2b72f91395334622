# The query cache gave old A2S clients a partial reply or a useless cookie

**Found by:** a model tester, on commit f719d86 (field-3, field-4, and the second part of K35). The other forms came from reading ReUnion's
`server_info.cpp`, qstat's `a2s.c`, GameDig's `valve.js` and Minecraft's query thread.

**Symptom:** In a flood, 0 of 50 clients were answered if they read only GoldSrc's old `m` reply, or used one challenge for the players and a split
reply of rules. Without the cache, 29 and 25 were.

**Cause:** The cache answered or challenged whenever it had one datagram, also where that could not complete the client's exchange.

**Fix:** It stores all datagrams of a reply, and leaves to admission what it cannot complete.

| Client or server | Now |
|---|---|
| `m` and `I`, or `m` alone; a split reply in Source's or GoldSrc's format | Cached. A split reply is stored only with all of its parts. |
| A datagram that is too large, fragmented or truncated by the mirror | The tracker reports it with an empty payload. Requests for a cookie then go to admission, which gets the server's. |
| A cookie from the server: qstat's `W`, `U` without a placeholder, or from before the flood | Admission, instead of a second challenge |
| A cookie that is reused for up to 30 s | Accepted; it lasted 4 to 8 s |
| No challenge at the server, above the site's limit on replies | Admission, instead of a challenge that old clients do not know |
| Minecraft's basic statistics in 12 to 14 bytes | Cached; the server ignored the filter's token |
| One address that polls many flooded ports, or whose limit a spoofer spends at another port | Admission, up to one query per second and port |

Sending every unknown cookie to admission was rejected on paper: a flood that replays one captured request would bypass the cache.

**Still fewer than without the cache:** a client that takes its cookie from `A2S_INFO`, refuses a second challenge, and asks for rules that are too large; a client
that changes its port after the challenge and refuses a second one; a browser whose address is spoofed in the flood at the same port; and 7.5% of first
queries at a server whose firewall drops probes, while a flood below the budget is paused.

**Test:** `QueryClient.IsAnsweredAsOftenAsWithoutTheCache`, `QueryCache.StoresOnlyCompleteReplies`, `FollowsTheFormOfAReply`, `AbsorbsAFloodOfReplayedCookies`.

**Cost:** 2 MiB per filter. A wrong cookie costs up to three MACs instead of one. A cookie proves an address for 36 s instead of 8.

Nanoseconds per packet at 2 million sessions, in three alternating runs on a busy machine, with the fixes of the cache and of split fragments. The runs resolve no difference.

| Benchmark | 503db637 | After |
|---|---|---|
| `flood_heavy` | 64, 63, 49 | 58, 60, 56 |
| `player_heavy` | 52, 52, 47 | 49, 54, 64 |
| Players' fragments | 623, 664, 596 | 688, 613, 687 |
| A flood of fragments | 124, 125, 98 | 136, 101, 136 |
