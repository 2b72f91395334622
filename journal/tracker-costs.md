# Less work for the trackers

## Problem

Trackers cost 7 times their limit, and the full-size scenarios fail mostly by late sessions. In four runs those
[began 43.1 to 44.4 s after the start](full-size-runs-of-0f77a15.md).

All runs below shared a 32-core AMD EPYC of family 26 with compilers and other clusters. They had their own cores, but not their own L3 cache.

## What begins at 43 s

Four profiles of the ramp of `player-heavy` and `flood-heavy` show no work that starts by the clock, so **the guess of a timer was probably wrong**. What does start then is
[fair growth](../docs/session-limits.md#sharing-the-table): the table reaches 90% after 40.6 s of the ramp, which follows a start of about 4 s. In three profiles of 767ebc28, admission
then rose from 0.12, 0.10 and 0.11 cores of the primary's thread to 0.25, 0.24 and 0.17. The primary's two cores are fullest just then, because the ramped sessions also send packets.
The evidence is only that coincidence: none of the three `player-heavy` runs had a late session.

The `flood-heavy` run had late sessions from 42.3 s after the start, but the host then withheld 2 to 5 cores. In it and in the next run, new pages of the page cache also became dearer 35 to 38 s into the
ramp: `disk-image` and `history` rose from 0.08-0.10 to 0.17-0.24 cores per tracker. The host probably had to supply those pages. That did not recur in two later ramps, and was not changed.

`novagrid` is only 40% full at 43 s, so neither explains its one run. That run had 39 stalls of the host, and was not repeated.

## Changes

Shares are of all trackers' CPU time, from one profile each.

| Change | Before | After |
|---|---|---|
| The primary looks up an insert's timeout class only if a service of its transport has a longer timeout | 0.06 of its thread's 0.60 cores | Gone |
| Fair growth prefetches the services of a group and finds each once, without a cache | Admission above 90%: 0.17 to 0.25 cores | 0.16, with the previous row. By itself no measurable gain; kept because it deletes the cache. |
| Only the voter that collects attack events names the services of its joins | 0.025 cores per tracker | 0.009 |
| The limits per source prefetch their services, and evaluate each candidate for eviction once | 0.044 cores in a ramp | 0.036 |
| The check for a server's own requests looks up its flows in prefetched batches | 1.8% in a flood | 0.5% |
| A worker reads and flushes less often from 200,000 mirrored packets per second, not only from as many summaries | Workers: 0.41 cores in a ramp | 0.32, with the previous and the next row |
| Sealing copied byte by byte, the thinning marker stalled on the stack, routing waited for each owner, and every answer prefetched a payload bit | `tracker_benchmark`, answered UDP flood: 190, 180, 187 ns | 176, 167, 171, with the batched look-ups |
| While a worker uses over an eighth of a core, batches and submissions are 4 ms apart, and it does not wake the replication thread | That thread: 0.27 cores in a flood | 0.15 |
| A submission reserves its buffer | A third of the replication thread's `malloc` | Not timed apart |

The benchmark's two builds ran at the same time on one core. Run in turn, repeats of one build differed by more than the gain.

The longer interval has a price: a session reaches the filters 1 to 6 ms later by the median, of the permitted 250. Unlike the
[earlier experiment](burst-of-joins.md#fewer-wake-ups-did-not-help), the thread still reads each message at once. It only causes fewer of them.

## Results

A copy of `novagrid` on 8 cores: 2 filters, 3.8 million sessions at 300,000 joins per second, then 1.4 million half-open flows per second. Cores per tracker in three alternating
runs with fresh seeds and 0.6% steal time. The later builds also have other changes of the same day, among them [paced wake-ups](paced-wake-ups.md) in the last.

| Build | Ramp | Flood | Propagation p50; p99, ms | Verdicts |
|---|---|---|---|---|
| 767ebc28 | 0.96, 0.96, 0.89 | 0.89, 0.85, 0.85 | 11; 21 to 27 | Two passes; a filter withdrew in one |
| Without the last two rows | 0.74, 0.80, 0.82 | 0.83, 0.74, 0.80 | 11; 20 to 21 | Three passes |
| With them | 0.69, 0.73, 0.68 | 0.70, 0.70, 0.65 | 12; 26 to 27 | Three passes |

With 2 filters, batches had been 1 ms apart. With 16 they had been 2 ms apart, so `novagrid` itself gains less from the interval.

`player-heavy` at full size, cut to 8 s after its ramp and without the upgrade; one run each, with 0.4% steal time. Both passed. The lab's constant work took 8 to 11% more
CPU time in the run of the new build.

| Build | A tracker: ramp; afterwards | The primary's thread: ramp; last second | Propagation p50; p99; maximum, ms |
|---|---|---|---|
| 767ebc28 | 1.36; 0.86 | 0.58; 0.60 | 8; 15; 21 |
| All but the last row | 1.23; 0.66 | 0.45; 0.55 | 14; 23; 27 |

## No gain

| Tried | Result |
|---|---|
| Prefetching the service of a flow that is about to be confirmed | 3.3% to 3.1% in a ramp, and 2.5% to 2.3% in a flood: its branch cost what the prefetch saved. Reverted. |
| The flow cache's three tag lines in one prefetch loop; the answered tags 12 summaries ahead | Within 1% and 4% of the separate loops |
| All its prefetches 16 summaries ahead | 16 to 19% slower |

Not built: rewriting the image only when it has outgrown the table. A ramp's log is all inserts, so its rewrites free nothing, and they take about 0.04 cores. But a restart
would then replay more of the log, which is slower than a snapshot.

## What stands in the way

A worker's profile is flat but for two random accesses: the table, at 43 ns per packet, and the flow cache, at 82 ns per summary. A loop of nothing but prefetches takes 41 ns
per access on this machine. Together they are a quarter of the worker, and the kernel is another quarter.

**A handshake that spans a tracker's death can still be late.** By calculation, not by a reproduction: at 2 million half-open flows per second, a worker's 12 MiB hold 1.2 s of
summaries. After the death it logs 1.5 times as fast, and [replays](summary-resending.md#the-pace) at half of the old rate, so the replay meets the overwritten part at an age of
0.53 s. The two late sessions completed 0.6 and 0.8 s after the kill. With a handshake of 1.1 s, their first summaries were 0.4 to 0.6 s old at the view change. Replaying a whole
second within 250 ms would nearly double the owners' summaries, while they use 1.75 to 1.85 of their 2 cores.
