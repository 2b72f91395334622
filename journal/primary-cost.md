# The primary's cost per change

## Problem
100 million active sessions need 2 million changes per second, and the whole site reached about 1.0 to 1.4 million. The primary's
replication thread was the limit. Two defects made an overload worse.

## The two defects
| Defect | Before | After |
|---|---|---|
| Every node had a fixed window, so at 72 nodes the windows exceeded the primary's queue, and refusals came back every 10 ms. The nodes now share one limit. | 22 MB of reports became 428 MB | Each report is sent once |
| A pass over the dirty entries ended only when it found none, so ticks stopped under overload. It now ends after one circuit. | The test's pass never ended | It ends |

A first version resent refreshes only after 1 s. One lost message then delayed expiry beyond P5, which the simulator found.

## Changes
`build/role_cost_benchmark` gives nanoseconds per offered change, for 1.25 million keepalives and 82,000 joins per second. Three
alternating runs, while other work loaded every core, so only differences above about 15% mean anything.

| Build | Primary | Backup | Filter |
|---|---|---|---|
| Before | 322, 331, 368 | 179, 185, 208 | 120, 124, 133 |
| Refreshes stay encoded, strong ones skip the look-up, and an observer follows its reports by slot | 327, 307, 248 | 184, 175, 143 | 135, 131, 108 |
| Also: weak duplicates are dropped, and counts per server are prefetched in a loop of their own | 264, 309, 294 | 150, 174, 164 | 106, 121, 116 |

That is 1.08 and 1.04 times by the medians, and the primary still costs 1.8 times a backup. The prototype had promised 1.6. **The wrong
guess** was that refreshes dominate: after the first change their admission is 0.4% of the profile. The rest is merging, which every
node does, and inserts, which cost the primary 400 to 580 ns each.

Quotas per service made inserts dearer: a ramp of 800,000 joins per second saturated the primary, with 35% of its time in finding the
service and counting. A service that is far below its quota now skips that until the whole site has had as many inserts as its
headroom. One run each with 15.5 million sessions: 1.67 million late probes and a p99 of 1.6 s before, none and 100 ms after.
The thread was still 98% busy: merges 11%, `malloc` 11%, counts per server 8%, admission 7%, reservations 6%, look-ups 4%.
The reservations then moved from a deque to a ring buffer, which was not timed apart.

Rejected: huge pages for the counts per server. Page walks were most of their cost, but the map grows on the replication thread, and
the first touch of a huge page can take 100 ms.

Skipping the look-up exposed an older hole: a dirty entry with a flipped key bit became a session everywhere. An observer now reports
only entries that a look-up of their own key finds.

## The whole site
`scale-active-sessions` offers 2.1 million changes per second under novagrid's attack, on 32 otherwise idle cores. No run passed.

| Build | Million changes per second | Established packets dropped | Cold rejoin, s |
|---|---|---|---|
| 1fad856 | 1.24, 1.47, 1.28 | 0, 0, 0 | 4.8, 4.0, 5.4 |
| d79e564, alternately with it | 1.54, 1.77, 1.74 | 833,000, 566,000, 470,000 | 5.4, 5.2, 6.7 |
| 4d553a0: the headroom, and a bound on the filters' handover | 1.70 | 5,850 | 7.0 |

So the primary is 1.3 times as fast, but **the filters lose packets at this load, which 1fad856 does not**. They apply a third more changes
and run the new admission on one core each: 1.7 million packets per CPU-second, against 2.3 million. Late in the ramp, inserts and
refreshes together still saturate the primary, in two of three runs of 1fad856 and in every later one.

The limit of one thread is about 1 / 300 ns, or 3.3 million changes per second, before links, history and the disk. Partitioning the
table over threads is the next step, and was not built.

## The log ring
A voter's ring grows to keep 5 s, up to 8 bytes per `max_sessions`. 10 s was tried first. It was cut because novagrid exceeded its
2 GiB, but that was **a wrong guess**: the peak did not fall.

## novagrid
It passed before the new admission and now fails. Both runs were on a contended host, and lost no established packet.

| Build | P1 violations | P4 violations | Peak memory, GB |
|---|---|---|---|
| 4d553a0 | 417 | 540 | 2.217 |
| 929cc9d: a floor on the trackers' shedding allowance, and smaller rings | 85 | 69 | 2.237 |

Joins fail 3 to 5 s after the attack starts, in the second run without a stall or reported pressure. That is when the trackers' caches of
half-open flows first fill, and their [eviction](tracker-overload.md#eviction) was the cause. [The whole site](whole-site.md) has the later runs.

## Replication alone
`replication_benchmark` with 16 filters and 3 million changes per second offered, three alternating runs:

| Measure | 1fad856 | 929cc9d |
|---|---|---|
| Million changes per second | 2.97, 3.00, 2.99 | 3.00, 3.00, 2.99 |
| Million inserts per second | 1.17, 1.40, 1.31 | 1.89, 1.59, 2.34 |
| Propagation p99, ms | 13, 23, 15 | 16, 17, 12 |
| Failover, ms | 27, 17, 17 | 39, 38, 55 |
| Ready after a divergence, s | 1.7, 1.9, 1.8 | 2.6, 2.1, 2.1 |

## Cold rejoin
Not improved. `table_benchmark` merges a snapshot of 25 million sessions in 1.9 s on one core, a third of it in the address index, which
now also has a cell per remote address. In novagrid the filter has that one core, so a second writer would gain nothing. Reaching 2 s
needs a copy of the table's and the index's memory instead of a merge.

## Second round: inserts
A profile of real nodes in a ramp of about 330,000 joins per second gave each share of the primary's thread. The machine was too busy
for times, which differed by 1.8x between runs, so each gain is a share of a profile.

| Change | Before | After |
|---|---|---|
| Quota headroom is counted per server instead of per site. The old headroom ended after 262,144 inserts anywhere, so it never served a small server. Reservations find their service only near a limit. | 4.5% in finding services and counting reservations | Under 1% |
| The history and the join counter get encoded entries in batches, and so does the insert queue | 3% in a mutex, the clock and `resize`, at a third of that join rate | 1% |
| The primary's 8 s pass only reclaims; checksums take 60 s, as on other nodes | 10.3%, with a 3 s pass | 6.8%, with a 6 s pass and 2.5 times the sessions: not comparable |
| The counts per server are a linear-probing table. With `absl::flat_hash_map::prefetch`, half of the time was still the first load of the slot. | 8.4% | 3.2% |
| A donor checks and encodes a partition in one pass | Two passes of 0.3 s per 25 million sessions | Not timed apart |

Together, in the ramp of `scale-active-sessions` on 32 idle cores, one run each: propagation p99 193 to 42 ms, maximum 407 to 91 ms.

`malloc` stays at 4%: half of it is glibc walking its bins of large free blocks, which the log ring's messages of many sizes
probably leave. 45% of a merge is the wait in its two prefetch loops, that is, nested page walks.

## Why the site misses 2 million changes per second
**The wrong guess** was that the primary's thread is the only limit. A keepalive needs a refresh only if 21 to 36 ticks have passed
since the last one, so the scenario reaches its rate only while ticks take under 333 ms, stalls included. A tick waits for every
worker of every node. The rate therefore oscillates: ticks slow down at the full load, and the load then falls for some seconds.

| Cause of late ticks | Evidence | Change |
|---|---|---|
| After a crash, ticks wait until the new process polls, and it first committed its memory | Up to 3 s without a tick | A filter without a table now polls first |
| A node noticed its workers' progress only every 4 to 7 ms | By reading | It polls every millisecond while the tick waits for it. Not timed apart. |
| The end of the ramp: 800,000 inserts and over a million refreshes per second | The primary's thread is 94% busy; 7, 6 and 3 ticks in the last 3 s periods, instead of 10 | None |
| A backup that also serves a snapshot | Its workers lag by about 0.5 s; 5 ticks in 3 s | None |

The limit, in cores per node, extrapolated to the peak of 2.3 million changes per second from means at 1.55 million:

| Node | Workers | Replication | TLS to 8 filters | Disk | Hints and others | Sum | Has |
|---|---|---|---|---|---|---|---|
| Backup | 1.2 | 0.8 | 0.7 | 0.25 | 0.1 | 3.05 | 3 |
| Filter | 0.43 | 0.45 | | | 0.08 | 0.96 | 1 |

So partitioning the merge over threads was not built: no node has a spare core for it. A third of the TLS cost is AES-GCM in
OpenSSL 3.0, and the kernel here has no TLS offload. Not tried: letting the primary serve three of the filters, and pausing between
image rewrites, which at this rate never stop and so write the log twice. Each would save a backup about 0.12 cores.

## Why 72 nodes do not fit on one machine
`scale-nodes` pins 64 filters to 19 cores, so seven cores have four. A filter needs 0.24 cores: 0.11 for its worker, 0.08 for
replication, 0.04 for hints and 0.01 for BFD. Those cores are therefore 96% busy before any fault. The likely sequence, which no run has traced: their
filters fall behind, and a filter that is behind polls 16 others, which cost about 0.05 cores more in a smaller cluster. It withdraws, the routers send its share to
the rest, and their sockets can overflow.

Soft state had cost 0.12 cores per filter in the ramp and 0.07 later, and now costs 0.04. Its thread now writes to the sockets itself, and
busy filters hand over fewer flows. **A wrong guess** was that demand reports caused it; this scenario has no busy limit. They did grow
with the square of the filter count, and were sent at once for each new limit, so their intervals now grow with that count.

## Every run of the second round
32 cores, a fresh machine for each build, one run each. They did not alternate, so they show no gain precisely. "Middle" is the
code after the changes above and before those to the trackers' workers.

| Scenario | Build | Million changes per second | Established packets lost | P1 violations | Ramp's propagation p99, ms | Primary's thread in the ramp | Slowest rejoin, s |
|---|---|---|---|---|---|---|---|
| `scale-changes` | 0f8af25 | 1.27 | 0 | 0 | 15 | 72% | 4.2 |
| `scale-active-sessions` | 9f904e1 | 1.68 | 0 | 21,275 | 193 | 96% | 7.6 |
| | Middle | 1.55 | 0 | 40,889 | 42 | 94% | 9.4 |
| | 0f8af25 | 1.49 | 0 | 8 | 39 | 92% | 7.3 |
| `scale-sessions` | 9f904e1 | 0.37 | 0 | 1 | 47 | 95% | 9.3 |
| | 0f8af25 | 0.35 | 0 | 73,179 | 606 | 82% | 7.7 |
| `scale-nodes` | 9f904e1 | 0.26 | 0 | 937,317 | 1,114 | 47% | 12.4 |
| | Middle | 0.25 | 80,218 | 300,142 | 164 | 50% | 11.8 |
| | 0f8af25 | 0.27 | 155,332 | 219,708 | 1,081 | 37% | 8.7 |

- **The mean rate of `scale-active-sessions` fell**, although joins became faster. Ticks still drop to 2 to 6 in 3 s at the peak rate,
  and in the last run no join took over 214 ms, so the trackers' lag cannot be the only cause. The filters' windows of 8,192
  reports, which make a pass take several round trips once a round trip exceeds 60 ms, are the next suspect.
- The one violation in the first run of `scale-sessions` came 3 s after the attack began, like those that the trackers' eviction
  caused. In the second, the host withheld 4 cores on average, and 4.9 million more checks failed near a stall; after the ramp,
  propagation took at most 18 ms. It needs a run on a quiet host.
- `scale-nodes` began to lose packets at the primary's death in the middle run, but **in the ramp, without a fault**, in the last. One filter
  then dropped probes of sessions and of the rule set within the same 0.2 s, which suggests a full socket and not a wrong table.
  That is not proven. Hints cost more in that ramp (0.05 cores per filter), presumably because paused inserts left players without sessions.
- `loaded-cluster` fills 96% of its table, where fair growth now refuses 41% of its joins. It passes, but yields no undisturbed propagation
  sample, so `bench/compare-builds` takes that figure from `replication_benchmark`. It was run only on 5 busy cores, with a cold rejoin of 3.3 s in one run and over 9 s in another.

## The clock's stops in `scale-changes`
The rate had fallen to 700,000 changes per second, with no tick for up to 18 s. Temporary counters recorded why the sequencer waited. All runs below
had them, on 32-core AMD EPYC virtual machines. "Withheld" is the CPU time that the host did not give.

**Two wrong guesses** were a regression in one commit, and the pace of a congested log, which stopped the sequencer for at most 1% of the time.
Commit 21649fcb reached 0.66 million with 110 s withheld. With 5 s withheld, and without that pace, it reached 1.10 million.

| During a stop, at 21649fcb | Measured |
|---|---|
| The sequencer waits for the [log's window](withdrawals.md#keeping-the-lease) | 85% of the time |
| The window is congested; halved | 95%; 69% |
| The filters report a batch after | 31 ms, as with no backlog |
| A filter's core; the primary's thread | 78% busy; 67% |

The load fills 88% of a filter's core, so any disturbance starts a backlog. A backlog fills the window, which makes the log congested. The window is then
what the filters applied in 50 ms, and after halving in 25 ms, which is less than the round trip. It therefore shrinks until the halving ends, and the
rate stays below the load. A tick needs a whole pass over the dirty entries, and those accumulate faster than they are reported.

The limit is the filter's core: 0.44 of it goes to packets and hints, and a change cost 330 ns, which allows 1.7 million per second. A third of that cost was the
address index. Commit 02eeccca prefetches it in a loop of its own, and a change then cost 275 ns, on another machine.

One run each of `scale-active-sessions`, whose load exceeds that limit. All but the first have that prefetch:

| Window | Million changes per second: mean; in a backlog | Result |
|---|---|---|
| Halved, 21649fcb | 0.95; 0.88 | No tick for 10 s; 133 violations of P1 and 42 of P4 |
| Halved, with 44 s withheld | 1.05; 0.89 | It collapsed in the ramp: 6 million violations of P1 |
| Never halved | 1.32; 1.81 | No violation. Lossy links need the halving. |
| The same, and refreshes slow down while five filters have a packet backlog | 1.04; 1.37 | No violation, but one tick in 10 s |
| Half of a mean over 300 ms | 1.29; 1.61 | No violation. Not chosen, because it reacts late to a lossy link. |
| At most 128 KiB removed, and the slowest filters are not waited for | 1.42; 1.94 | No violation. Not chosen, because the slowest filter has no protection. |

**Halving now removes at most 128 KiB**, which changes nothing below 5 MB/s. On a simulated clock, with a link of a million sessions per second and reports that take 25 ms,
that raises the rate by itself from 0.29 to 0.68 million. `scale-changes`, in the order of the runs on one machine, all with the prefetch:

| Variant | Withheld, s | Million changes per second | Fewest ticks in 5 s, of 18 | Verdict |
|---|---|---|---|---|
| At most 128 KiB | 13 | 1.06 | 2 | **Fails**; one filter also left `ready` without a fault |
| Also: a filter with a packet backlog pauses its replication for 4 ms | 4 | 1.22 | 7 | Passes |
| Halved | 1 | 1.27 | 9 | Passes |
| At most 128 KiB | 1 | 1.28 | 15 | Passes |
| Also the pause | 1 | 1.27 | 15 | Passes |

So on a quiet host the prefetch alone passes, and these runs show no gain in the mean rate from the bound. The pause gained nothing measurable and was dropped.
A combination of the bound, the 300 ms mean and the slower refreshes reached 0.95 million, also with one withdrawal, and with 6 failed joins. No run with plain halving had a withdrawal, so
that may be the bound's price. No run dropped an established packet, but the added delay's p99 was 26 to 42 ms.

What remains: the filters have too little headroom for a slow host, and above their limit ticks still take seconds.
