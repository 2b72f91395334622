# K15: a saturated filter overflowed its socket

**Found by:** `tail-latency` on an EPYC of family 25, in every run.

**Symptom:** While four filters were down, the others dropped packets of established sessions.

**Cause:** Every loss was an overflow of a filter's socket: the lab's `overflow_losses` covers them all, and no filter withdrew. The buffer had a fixed size, of which the
kernel releases a quarter late, so at 6.9 Mpps it held about 130 ms. Shedding holds the backlog at 40 ms, which left less than the heartbeat's timeout of 150 ms. And the last
level still counted and classified packets while the queue overflowed.

**Fix:** Four changes. They were measured together, except where a figure is given.

| Change | By itself |
|---|---|
| `ReceiveBufferSizer` doubles a filter's buffer while a socket receives more than its size in 0.2 s | The small copy's queue held 400 to 500 ms |
| `kOverflowing` classifies no join once the backlog has grown to 100 ms | Counting addresses took 7% of the worker, and classifying their packets about as much |
| The key filter's cells are loaded in a loop of their own, after the prefetches | 14.1 and 12.6% of the worker before, 8.3 and 9.9% after. A model took 9 instead of 16 ns per key in two runs, and the same time in a third. |
| At the level before, sessions' packets cancel the misses of their address | The slowest joins of `tail-latency` were mostly at the most popular servers, which counted as flooded there |

`tail-latency` at full size on family 25, alternating, with fresh seeds:

| Build | CPU-seconds stolen | Established packets dropped | Sessions disconnected | Other violations of P4 | Late sessions |
|---|---|---|---|---|---|
| 503db637 | 12; 2; 1 | 167,020; 28,523; 9,819 | 410; 118; 27 | 2,510; 220; 165 | 5,732; 4,816; 66 |
| With the fix | 2; 1; 1 | 0; 0; 0 | 0; 0; 0 | 90; 72; 13 | 20,867; 1; 10,816 |

The small copy has three filters at 16.5 Mpps, of which one is killed, while a real-time process takes 38 or 45% of their cores. Five alternating pairs on a busy machine
dropped 144,673, 263,062, 322,916, 2,010 and 331,667 packets before, and 0, 0, 0, 0 and 50,914 after.

**Tried:** `kOverflowing` from 80 ms, without the last two changes, dropped no packet either, but failed 26% of the joins at unflooded servers instead of 5%.

**Test:** `SocketQueue.EnlargesItsReceiveBufferUnderFastInput`, `ReceiveBufferSizer.*`, `OverloadTest.ClassifiesNoJoinWhileTheQueueOverflows`,
`OverloadTest.LastLevelAdmitsTheJoinsOfAPopularServer` and `OverloadDetector.ShedsEveryJoinOnlyIfCheapPacketsLetTheBacklogGrowToTheOverflowingAge`.

**Cost:** A worker that cannot read its input delays packets by up to 0.8 s before it drops them, and its queue takes up to 512 MiB. In a lasting overload more joins fail: 0.3 to 37% at
unflooded servers in the small copy, against 1 to 10%.

**What remains:** `tail-latency` still fails. Joins fail while the filters are saturated. In two of the three runs with the fix, the late sessions began 0.8 s after the primary's
death, when two trackers carry the whole mirror; one or two sockets that had not grown, probably theirs, overflowed. The AF_XDP rings are unchanged.
