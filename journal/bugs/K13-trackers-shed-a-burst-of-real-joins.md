# K13: trackers shed a burst of real joins

**Found by:** the ramps of `player-heavy` and `speed/all-defences`, which sometimes failed joins from their first seconds.

**Symptom:** Joins at the most popular servers got no session for seconds, or never, although nothing flooded them.

**Cause:** After a backlog of 50 ms, a tracker's worker lowers the allowance of every service to as little as 1,000 summaries per second. Only the packets of a server's sessions raised
it, and early in a ramp there are few. The failed full-size runs kept no counters, so only the copy below shows this cause. It has their start, 2 s into the ramp, and their 5 s of propagation.

**Fix:** Each strong proof raises its server's allowances by four summaries. A weak proof raises nothing, because a blind flood can forge it.

The copy is the ramp of `flood-heavy` to 3 million sessions with one filter, while a real-time process takes 65% of the trackers' cores for 0.4 s. Three runs each, on a busy machine:

| Build | Summaries shed | Slowest sampled session, ms | Late sessions | Failed joins |
|---|---|---|---|---|
| 503db637 | 236,290; 480,003; 194,968 | 5,000 each | 189,697; 171,258; 172,949 | 185,790; 204,951; 150,327 |
| With the fix | 0; 0; 0 | 660; 378; 459 | 104,622; 53,022; 4,099 | 0; 245,401; 50 |

With 55% for 1 s, one run shed 540,981 summaries before and 3,601 after, and failed 139,300 and 129,393 joins.

**Tried:** Counting a proof as eight packets of sessions. Their credit ends at 20,000 per second, so the busiest server was still shed.

**Test:** `SummaryShedder.KeepsABurstOfProvenJoinsAtServersWithoutSessions`; `ShedsAFloodThatEarnsOnlyWeakProofs` is its control.

**Cost:** Trackers no longer shed a flood of complete handshakes; only the filters' budgets bound it. That was not measured.

**What remains:** The runs with the fix that failed many joins had another cause: the single filter was overloaded, and shed 5 to 6 million packets of joins and retries. It did so in the last two runs of
503db637 too, so the column of failed joins shows no gain. A filter also gives no credit to a server without sessions. And sessions are late for as long as a tracker's backlog exceeds 250 ms.
