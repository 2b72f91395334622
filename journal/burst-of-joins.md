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

## A collapse of the trackers

One `player-heavy` run of f12e94d had 3.1 million violations of P1 and 299,586 of P4, from 28 s into the ramp. Twenty ramps of f719d86, two at a time, did not repeat
that: one had 10 late sessions, on a host that withheld 47 CPU-seconds. But they showed that the primary's two cores are nearly full at the ramp's end, with its
mirror queue up to 142 ms old. A real-time process that takes 12% of each tracker core, as a slower host would, then gave the same picture in every run.

**The wrong guesses** were the filters' real-time workers, a disk stall that closes the insert gate, and the pinning of the trackers' workers.

Once the mirror queue was 50 ms old, each packet became dearer, so the queue never drained. In a profile of an overloaded small copy, three functions that are
otherwise minor took over half of the worker:

| Cause | Change | Share of the trackers' core, before; after |
|---|---|---|
| A flow whose handshake was lost looks up its address for every later packet, without a prefetch | Prefetched for flows that have had an exchange | 14.8%; 5.1% |
| The shedder reads three counters per summary, on the sender and on the owner, although it sheds no join that sessions cover | Prefetched, and it pauses unless a load exceeds that credit | 20.1%; 12.6% |
| The limits per source count every join | Prefetched; in a backlog, lenient limits count every eighth flow | At full size, 0.19 cores per tracker; 0.07 to 0.09 |

Full size, with 12% of the trackers' cores taken, two ramps at a time:

| Build | Oldest mirror copy, ms | Violations of P1 | Of P4 |
|---|---|---|---|
| bc8d57e | 2,434; 2,676 | 2.7 million; 2.3 million | 316,938; 266,099 |
| Prefetched limits per source, and a backlogged worker may use any core | 495; 2,569 | 0.7 million; 3.6 million | 277; 547,940 |
| 6783108: the table above, with pinned workers again | 211; 144 | 2.4 million; 2.1 million | 0; 139 |
| aa1d081: also the two changes below | 47; 82 | 314,774; 262,213, at the ramp's end and at most 472 ms after the handshake | None |

Unpinning gained nothing, because workers already [take each other's packets](work-stealing.md). In 6783108 the workers kept up, but inserts waited
for 412 to 480 ms in the primary's queue, and a ramp of `speed/all-defences` did so for 353 ms with idle trackers. Each of these runs had a `stream` delay of 63 to 70 ms,
and no earlier one of `player-heavy` had over 61. At 60 ms the log counts as [congested](withdrawals.md#keeping-the-lease) for 2 s, and its window is then halved
whenever a filter takes 45 ms. A healthy filter that reads every 10 ms and polls every 20 ms is close to that, and in that build an insert cost a filter 200 instead of 132 ns.
The insert's cost is repaired, and a filter that applies over 250,000 changes per second now polls up to twice as often.

## What remains

The primary of `player-heavy` has little CPU time to spare at the end of the ramp, so a slower host can still delay sessions there: with 12% taken, inserts wait up to 371 ms
in its queue, although the `stream` delay is down to 53 ms.

`speed/all-defences` failed one of two ramps of aa1d081, with 109,022 violations of P1 and 67,223 of P4 from its first seconds. Its limit on connections makes every
service's limit tight, so no flow is sampled, and counting takes 0.39 cores of each tracker. The primary reported pressure and its insert queue stayed short, so the
trackers probably shed joins, which no sessions cover that early. That was not traced.

The primary orders inserts on one thread, at about 1 µs each. A burst above that rate waits in its queue, where the log's window keeps
it from ending the filters' leases, and its players continue as provisional flows.

## Fewer wake-ups did not help

On an undisturbed AMD EPYC, commit 21649fcb passed both ramps of `player-heavy` and one of `speed/all-defences`, with no session later than 16 ms. Of its two cores, the primary of
`player-heavy` used 1.35 early in the ramp, and 1.52 and 1.83 at its end:

| Part | Cores | Of that |
|---|---|---|
| Two workers | 0.89 | Kernel 0.25, session look-ups 0.20, parsing 0.10, the flows that it owns 0.12 |
| Replication | 0.60 | The merge and its indexes 0.20, admission 0.13, kernel 0.08, `malloc` 0.03 |
| Soft state, TLS and the disk | 0.20 | In `speed/all-defences`, soft state alone takes 0.35 |

Only about 0.15 cores of that are the primary's own; a backup uses 1.46 to 1.58. The limit is therefore near 650,000 joins per second at that load of packets, and a host that
is 12% slower exceeds it.

The replication thread woke 4,000 times per second. In an experiment it ran only every 2 ms while its tracker confirmed over 60,000 sessions per second. Three pairs of
simultaneous ramps, with 12% of the trackers' cores taken:

| | Unchanged | Every 2 ms |
|---|---|---|
| Cores of the primary, at 20 s | 1.63, 1.63, 1.55 | 1.61, 1.52, 1.44 |
| Cores of a backup | 1.53, 1.53, 1.42 | 1.45, 1.42, 1.26 |
| Violations of P1 | 0, 3, 68 | 4,197, 21,861, 150,401 |

It saves a tenth of a core and makes **more** sessions late, mostly at the ramp's end, so it was dropped. The cause was not traced; commits took up to twice as long. Reading
the mirror every 1.5 instead of 0.6 ms saved nothing measurable.

Not built: giving the primary no flows and no sources to count. That would move about 0.2 cores to the backups, and 0.45 with every defence, so half of it would balance the three.
