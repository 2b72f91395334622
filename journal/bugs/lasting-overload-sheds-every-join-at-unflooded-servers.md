# A lasting overload shed every join at unflooded servers (open for wide floods)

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

**Cause:** At `OverloadLevel::kOverflowing`, `LoadShedder::shed_misses` skipped `select_by_address`, however few packets that would keep. The level does not end if
this saving fails to drain the queue.

**Fix:** That level selects by address too, within a budget of 100,000 counted or 10,000 classified packets per second. Packets at an address that is known to be flooded
take nothing from it, and one bitmap test removes them. A wide flood exhausts the budget, so the worker skips the selection in most batches, which keeps the saving of eed92f83.

Alternating runs on a busy machine, with under 0.4% steal time and half of a core. Each cell has the fix, then 7d647803. About 19% of the joins precede the overload.

| Mpps | Joins that succeed | Sessions' packets dropped | Delivered |
|---|---|---|---|
| 12 | 98%; 24% | 34,744; 4,991 | 332,713; 307,930 |
| 12 | 96%; 73% | 38,324; 15,620 | 302,422; 323,808 |
| 15 | 100%; 20% | 41,472; 39,214 | 327,388; 271,312 |
| 15 | 74%; 18% | 101,704; 68,205 | 226,698; 259,288 |

One filter with 40% of a core, under the mix of `tail-latency` at 7, 8, 8 and 9 Mpps, dropped 0, 12,802, 1,901 and 25,813 packets of sessions, against 0, 36,327, 0 and 40,904.
`tail-latency` itself was not run. These builds also had the last change below.

**Tried:**

- `select_by_address` alone, within the budget, took 6% of the worker, mostly to find each packet's kind and to wait for the address of the previous store. The bitmap of all kinds, with a branch, takes 2%.
- A search without stores at the start of `find_candidates` saved about 1%, which is within the noise. It was reverted.
- Selecting in one batch of four was rejected on paper: each packet of a handshake would have a chance of a quarter.

**Test:** `OverloadTest.AdmitsJoinsAtUnfloodedServersWhileTheQueueOverflows`. `ClassifiesLittleOfAWideFloodWhileTheQueueOverflows` replaces
`ClassifiesNoJoinWhileTheQueueOverflows`, which required the bug.

**Cost:** A worker that cannot read all of its input drops more packets of sessions, as the table shows. Besides the 2%, it classifies the joins and forwards their sessions' packets.

**What remains:** Beside a flood at thousands of addresses, nearly all joins still fail at this level. Counting and classifying that flood costs the 14% of the worker that the level must save.
`OverloadTest.AdmitsJoinsBesideAWideFloodWhileTheQueueOverflows` is expected to fail.
