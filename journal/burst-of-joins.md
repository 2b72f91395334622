# A burst of joins

## Problem

The ramps of `flood-heavy` and `player-heavy` open 25 million sessions at 600,000 per second. On an idle 32-core machine, commit
6a3d1eb often established them late or withdrew every filter: in two of four ramps of `flood-heavy` here, with 53 and 147,957 violations.

## Method

Each run sampled every thread's run time and run-queue wait from `/proc`, and collected the replication threads' slow iterations.
Profiles came from smaller copies. The stages' delays are now [metrics](../docs/monitoring.md#where-new-sessions-wait).

**The wrong guess** was the host: slow first touches of memory, or stolen time. The failing ramps had no stall and 0.5 s of stolen
time in 50 s on 32 cores, and a huge page took 0.3 ms. The lab was not the cause either, although it sends at 1.5 times the rate after it lags.

## Causes

| Cause | Evidence | Change | Effect by itself |
|---|---|---|---|
| A filter kept its other threads off its workers' cores, so three replication threads shared one core | Each ran 29% of the time and waited 75%, beside half-idle workers. All leases lapsed together, and the primary refused 7.6 million inserts. | After a wait of 4 ms, the thread may use the workers' cores for 1 s | Wait about 35%, measured with the other changes |
| A new site was `ready` but refused inserts until a voter had written an image, which scanned the whole empty table | The first joins took up to 227 ms, and longer with anything that slowed the scan | An empty table's image has no parts | The slowest join of a small ramp: from 72-86 ms to 12-27 ms |
| Above 90% of the table, fair growth looked up each insert's service four times | The primary went from 1,260 to 1,930 ns per insert, and to 100% of its core, for the ramp's last second | Cache and prefetch the service; count an insert once, at its admission | See below |
| The mirror monitor looked up every confirmed flow without a prefetch | 5 to 8% of each tracker's replication thread | It counts at most 1,024 flows per 100 ms | That share |
| All voters rehashed their counts per server at the same insert | 24 ms and 5,100 page faults on each | 64 shards that grow apart | Those iterations are gone |

Fair growth's cache gained **nothing** alone: its own misses replaced those of the rule set. With a prefetch per group of 256, the
surcharge fell from about 640 to 350 ns. `player-heavy`, whose primary shares two cores with two workers, still came within 25 ms of the
bound in two of six runs. The table therefore no longer reports new sessions to fair growth, which leaves a surcharge of about 230 ns. A session that a
recovery restores is then not counted as growth, so its service may replace it.

Not built: never excluding the replication thread from the workers' cores, which would cost the packets' delay all the time; and
starting fair growth at 95%, which only moves the problem and weakens the defence against one source.

## Memory

`novagrid` then had no violation, but a tracker took 2,054 MiB of the permitted 2,048. A rule push left about 60 MiB of free blocks in
each of two arenas of the primary. `malloc_trim` would lock the replication thread's arena from a thread of low priority, so each
of the two threads now discards only its own. Doing that after every push made small pushes up to ten times slower on busy cores,
so it applies only from 128 KiB of encoded rules. Trackers with several workers also halve each worker's log of summaries. A denser
address index would have saved 61 MiB, but its inserts slow down just when the table is full.

## Every full-size run

An idle AMD EPYC with 32 cores, fresh seeds. The builds did not alternate. Times are the ramp's slowest sampled session, in ms.

| Build | `flood-heavy` | `player-heavy` | `novagrid` |
|---|---|---|---|
| 6a3d1eb, ramp only | 69, 227; **violations** with 345 and 262 | | |
| All changes, with only the cache for fair growth | 23, 23, 25 | 33, 225, 48 | |
| 41f1c90: also the prefetch, the log's window and acknowledged summaries | | 233, 68, 62 | 24; **failed** on memory |
| 31d788b: inserts counted once, and less memory | 25, 23, 29 | 29, 29, 36, 36, 59, 27 | 31; passed with 1,936 MiB |

No run after the first row had a violation. `flood-heavy` missed its limit of 1 ms on the added delay's p99 in five of those six runs:
0.93, 1.06 and 1.34 ms, then 1.5, 1.9 and 9.5. The cause of that rise was not traced; sharing the workers' cores may contribute.

## What remains

The primary orders inserts on one thread, at about 1 µs each. A burst above that rate waits in its queue, where the log's window keeps
it from ending the filters' leases, and its players continue as provisional flows.
