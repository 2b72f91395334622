# Two small tables before the session table

## Problem

The session look-up was the largest part of a worker outside the kernel: 24 of 177 ns per `flood-heavy` packet, and 48 of 288 ns in
`player-heavy`. Three quarters of it is the prefetch instruction, which waits for a page walk.

Huge pages are in effect for every large array of a filter, by `/proc/PID/smaps`. They do not help much in a virtual machine whose host
appears to use small pages: a walk then misses the cache too. Nanoseconds per prefetched random read on the Intel Xeon (model 207), in
batches of 1,024:

| Size, MiB | 2 | 8 | 64 | 700 |
|---|---|---|---|---|
| Back to back | 1.2 | 2.8 | 8.8 | 13.3 |
| After a sleep of 200 µs, as in a worker | 4.2 | 4.7 | 11.3 | 24.9 |

So the remedy is a smaller table, one for each kind of traffic. A worker chooses by the hits among its last 65,536 packets.

## Players: the session cache

A worker copies covered, strong sessions into 2 MiB. A hit on a covered session sets no dirty bit and the session cannot expire, so a copy
needs no message from the table's writer. Everything else raises the table's generation, which empties the caches.

| Decision | Why |
|---|---|
| Only strong sessions | The upgrade of a weak one would reach the rate caps late. Weak sessions pay a look-up in both tables, unless the cache turns itself off. |
| One uncached look-up in eight inserts | Keepalives would displace the players |
| IPv6 keys are compared by their ports and 64-bit keyed hash | One cache line serves both families. A blind packet with the right ports matches with probability below 10^-14. |
| Off if under a fifth of the packets hit it; tried again for a sixteenth of the time | Millions of active players per worker do not fit |

The first version assumed that a strong session stays strong. The test against an uncached table showed otherwise: a later
`active_until` wins a merge even with a weaker proof. Such a merge now raises the generation too.

## Floods: the key filter

Each bucket has a Bloom filter of 16 bits over the keys whose home it is: 22 MB for 27 million `max_sessions`.
[It had been rejected](filter-path.md#skipping-the-table) as one more page walk, and because a false negative would drop a player. But the walk is half as
dear at that size, and tying the filter to the buckets makes it exact and cheap to maintain:

- A snapshot arrives in bucket order, so it writes the filter sequentially.
- A removal recomputes one cell from the bucket, so it needs no counters and no generations.
- The background scan already hashes every key, and sets its bits again. That repairs a corrupted cell within a minute.

At first that scan also filled the filter after a warm start, and look-ups ignored it until then. So a rolling upgrade left all filters without it, just when
they [had least time](where-the-time-goes.md#why-the-last-were-last). A clean stop now stores it with the derived state, and the scan after a crash fills it.

The first version wrote a live insert's cell without a prefetch. That took an insert in `table_benchmark` from 132 to 200 ns, and was found only when the
filters' replication threads took 0.14 instead of 0.10 cores in `full-attack`. With the prefetch an insert takes 126 to 137 ns; a refresh was never affected.

## What each change gained

On the Intel machine, which was busy. Shares are of one filter's profile at a third of the scenario's load, with a nearly empty table of full capacity.
Nanoseconds are those of `filter_benchmark` with 25 million sessions: the range of three runs side by side, on cores that differ by about 4%.

| Change | Measure | Before | After |
|---|---|---|---|
| Session cache | Look-up's share of `player-heavy` | 17.9% | 13.4% |
| Key filter | Look-up's share of `flood-heavy`, while shedding | 16.6% | 12.5% |
| | UDP at ten servers, ns | 66 to 69 | 56 to 59 |
| | UDP at all servers, shedding, ns | 78 to 85 | 64 to 71 |
| | novagrid's mix, ns | 88 to 92 | 80 to 87 |
| An 8 KiB summary of the unused challenge answers | SYNs, ns | 73 to 77 | 67 to 68 |
| Denying reflection before shedding it | `select_by_service` and its callees in `flood-heavy`, with the screen | 11.4% | About 7% |
| | Reflection at ten servers, shedding, ns | 28 | **31** |
| Prefetching the sketch inside its loop; splitting hits and misses eight at a time | UDP at ten servers, shedding, ns | 50 to 54 | 52 to 56: no gain |

[The release's figures](release-figures.md#an-earlier-commit) have the full-size result of all together. There the look-up takes 20 ns of a `flood-heavy` packet with the key
filter, against 24 and 27 without it in runs that had the machine to themselves. With the session cache it takes 34 ns in `player-heavy`, against the 48 above.
Neither was switched off inside a full-size run. Together they add 28 MiB to a filter in `novagrid`.

## Tried and not kept

| Idea | Result |
|---|---|
| Reads every 600 µs instead of 400 | At full size on the AMD machine, 4.97 against 4.35 million in `flood-heavy`, and 3.40 against 3.09 in `player-heavy` at 6.6 Mpps. But the p99 delay is then 1.0 ms without any fault. A higher load fills the batches as well. |
| One prefetch per packet inside the parser's loop | In a model with 120 instructions per packet: 19 against 25 ns back to back, but 46 against 33 after a sleep |
| A flow's line of the flow cache in the page of its bucket | In the model, 32 against 36 ns for both |
| A filter per flooded server, to stay in the L2 cache | Not built: it gains nothing in a carpet flood, and needs a pass over the table for each new target |

Under a carpet flood, 8% of a worker is still `BudgetTable::probe_slots`: 45,000 servers nearly fill that table.
