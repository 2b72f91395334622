# A lasting overload sheds every join at unflooded servers (open)

**Found by:** a model tester (overload). It is a cost of eed92f83 beyond what [its record](K15-saturated-filter-overflows-its-socket.md) measured.
P4 says that a flood at one service does not block joins at another.

**Symptom:** One filter with one worker has a `cpu_limit`, and a `udp_connect` flood hits 10 of 1,000 servers. Other servers get 300 joins per second.
Once the backlog exceeds 100 ms, no join completes for as long as the overload lasts, and sessions lose packets nevertheless. Each cell has 17fe8776, then 503db637:

| Mpps, and share of a core | Joins per second, at the end | Sessions' packets delivered | Median delay, ms |
|---|---|---|---|
| 8, 0.5 | All; all | 100%; 99.8% | 24; 38 |
| 12, 0.5 | 0; about 250 | 97%; 86% | 164; 68 |
| 15, 0.5 | 0; about 270 | 85%; 72% | 238; 74 |
| 14, 0.4 | 0; about 180 | 57%; 50% | 451; 135 |

The host stole 4% of the time in the last row, and under 1% in the others.

**Cause:** At `OverloadLevel::kOverflowing`, `LoadShedder::shed_misses` skips `select_by_address`, however few packets that would keep. The level does not end if
this saving fails to drain the queue.

**Fix:** None yet. The worker could select by address in a fraction of its batches.

**Test:** None yet. `OverloadTest.ClassifiesNoJoinWhileTheQueueOverflows` uses a carpet flood and no join at a quiet address.
