# One staged pipeline

## Problem

The shedder, the refusal cache and the quota of look-ups were three shortcuts. The shedder had a parser and a session look-up of
its own, and every other packet became a `Packet` of 96 bytes and went through every matcher. The targets were 1.5 times the rate of
6a3d1eb in `flood-heavy`, and 1.4 times in `player-heavy`. **Both are missed**; [the limit](#the-limit) shows why.

## Design

One pass validates a batch and keeps a key and a few header fields for each packet. The shedder, a header screen and the refusal
cache work on those, and only what remains is parsed again.

The header screen is a bit set for each value of five fields. It never excludes a matching rule, and it denies only if a rule's
conditions are all among those fields and every earlier rule is excluded. So reasons and rule counters are exact, for both
families, which a prototype with a table of denied ports was not. A test compares it with the matchers on random rule sets.

## Measuring

| Machine | Use | Noise |
|---|---|---|
| Intel Xeon (model 207), shared with builds | Profiles of one filter at a third of the scenario's load | A run varies by 25%, so only shares of a profile count |
| AMD EPYC (family 25), idle | Full-size runs; variants that alternate every 23 ms inside one run | Variants agree within 2% between filters |

## What each change gained

Nanoseconds per packet of the whole mix.

| Change | Measure | Before | After |
|---|---|---|---|
| Keys instead of packets, and the header screen | Intel, `packet-rate`, flood mix, saturated | 130 | 126, within the noise |
| The same | Parsing, rules, counting and output in the Intel profile of `player-heavy` | 71 | 39 |
| Prefetching the table of unused challenge answers | Intel, the shedder's selection by flow, per shed packet | 35 | 20 |
| Challenging from the refusal cache | Intel, admission and limiter functions, per challenge | About 220 | About 40 |
| A table of the /8 networks that no rule lists | Intel, screening of IPv4 misses, per screened packet | 13 | 9 |
| Reading every 400 µs under load, not 200 | AMD, variants, `flood-heavy`; `player-heavy` | 202; 327 | 188; 274 |
| Batches of 1,024, not 256 | The same | 188; 278 | 188; 274 |
| Prefetching buckets during the scan, not before it | The same | 185; 270 | 188; 274 |
| The same | Intel, look-up in the profile of `player-heavy` | 29 | 23 |
| Prefetching the flow cache inside the refusal loop | AMD, variants, `flood-heavy` | 188 | 188 |

Dirty bits and sampled joins are prefetched too; their gains were not measured apart. Two reads still wait for memory under a
carpet flood: a budget that is not in its first three slots (6% of the profile), and the map of IPv6 servers (3%).

## What failed

- **The first two versions were slower than the code that they replaced**: 167 to 181 against 140 to 145 ns, and then 165
  against 153. The estimate was 80 instructions for the first pass, and GCC made 130. A helper that built a partial `Packet` for the
  refusal cache cost 60 more. Loops over packed words, one for each family, repaired that.
- The bitmap of listed sources was assumed to stay cached. Its one load was 57% of the screen, until a second pass read it.
- At 12 blocks per range, a tenth of the unlisted sources fell through to the matchers. It now has 48, up to 2 MiB.
- `packet-rate` was the wrong guide. It divides the budgets among 16 filters, so it challenges few SYNs. In `flood-heavy` every SYN
  is challenged, which took 400 ns each.
- Reads of 768 datagrams instead of 2,048, for the AMD's smaller L2 cache: 192 against 188 ns.
- Reading every 800 µs gains 7% and 12% more, but leaves nothing of the delay bound of 1 ms.
- `-march=x86-64-v3` for the packet path: medians of 113 against 114 ns for the flood mix, and 138 against 131 for players.
- Splitting misses by their addresses changed the order in which a rule's rate limit saw them. The lists are merged again.

## Full-size runs

All under the lab of 0d5f259, alternating, on the AMD machine. The host delayed the last two `flood-heavy` runs by 191 and 74 CPU-seconds.

| Scenario | Build | Mpps | Million per CPU-second | Delay p99, ms | Violations |
|---|---|---|---|---|---|
| `flood-heavy` | 6a3d1eb | 10.0 | 3.99, 4.12, 3.70 | 1.12, 0.70, 6.5 | None; 44 of P1; 967 of P1 and 39 of P4 |
| | 0d5f259 | 10.0 | 4.24, 4.73, 4.19 | 2.2, 0.78, 1.5 | None |

Only the run with 4.73 is lossless: 1.19 times the median of 6a3d1eb. The rates hide a difference. 6a3d1eb **sheds** 80 to 97% of the
packets that it drops, because its workers exceed 85% of a core otherwise, and a shed SYN gets no challenge. 0d5f259 sheds 29 to 42%.

`player-heavy` ran twice with f12e94d under its own lab, and not beside 6a3d1eb, which had reached 2.2 million. Neither run is lossless:

| Mpps | Million per CPU-second | Delay p99, ms | Violations |
|---|---|---|---|
| 5.0 | 2.37 | 0.98 | 3,115,825 of P1 and 299,586 of P4, from 28 s into the ramp. The [trackers' cores were probably full](burst-of-joins.md#a-collapse-of-the-trackers). |
| 6.8 | 2.91 | 9.5 | None |

## Other traffic and paths

On the Intel machine, against 1ebc595. Saturated, in nanoseconds per packet, with the medians of four alternating runs. Here the
kinds of packets alternate at random, few SYNs are challenged, and only 0d5f259's benchmark answers a challenge.

| `packet-rate` case | 1ebc595 | 0d5f259 |
|---|---|---|
| Flood mix; player mix | 137; 180 | 146; 170 |
| novagrid's mix; the same while shedding | 164; 186 | 182; 177 |
| UDP at all servers; the same while shedding | 250; 158 | 248; 149 |
| UDP at ten servers, shedding | 103 | 116 |
| Reflection of 1,400 bytes; players of 1,000 bytes | 283; 373 | 280; 387 |

So **at saturation the pipeline gains nothing**, and shedding a narrow flood is slower, because every packet is now validated and
counted in one place. One pass less and a second chain of sums then took 4 of those 13 ns back.

One filter at a third of the load, one run each, in million packets per CPU-second. All missed the delay bound on that busy machine:

| Traffic | 6a3d1eb | 102c95e |
|---|---|---|
| `speed/carpet-flood` | 2.46 | 2.52 |
| `speed/pulsed-flood` | 2.93 | 3.17 |
| 18.8 Gbit/s of reflection, half of a filter's share of 600 Gbit/s | | 0.52 cores, no packet of a session lost, p99 of 9 ms |

The per-packet path did not change beyond the noise. Mpps per core, three alternating runs, with 130,000 sessions in conntrack:

| Work | conntrack | AF_XDP, 1ebc595 | AF_XDP, 0d5f259 | Its bare loop | Sockets, 0d5f259 |
|---|---|---|---|---|---|
| Drop | 0.72, 0.91, 0.76 | 0.90, 1.05, 0.95 | 0.86, 1.00, 0.95 | 1.08, 1.16, 0.96 | 0.54, 0.60, 0.58 |
| Forward | 0.60, 0.61, 0.50 | 0.52, 0.51, 0.48 | 0.56, 0.55, 0.52 | 0.59, 0.53, 0.54 | 0.27, 0.31, 0.22 |

The bare loop reaches 1.4 and 0.9 times conntrack there, so no filter reaches 1.8 and 1.3 [on veth](per-packet-path.md#the-limit).

## The limit

Nanoseconds per packet on the AMD machine, at the scenarios' load, with 2 million sessions and no upgrade:

| Part | `flood-heavy` | `player-heavy` | Bound by |
|---|---|---|---|
| Kernel | 57 | 117 | Copies, and 1 µs per received and 3.5 µs per sent message |
| Wake-ups, beyond what the profiler sees | 13 | 35 | 25 to 27 µs each, at 1,800 to 2,100 per second |
| Session look-up | 24 | 48 | Page walks: two thirds of it is the prefetch instruction |
| Refusal cache, attempt records and answers | 21 | | Half of it is page walks |
| Challenges | 10 | 2 | SipHash, which 6a3d1eb must be able to verify |
| Validation and keys | 13 | 15 | Instructions |
| Header screen | 8 | 2 | Instructions |
| Admission | 10 | 28 | Page walks |
| Counting, output and the rest | 21 | 41 | Instructions |
| **Worker** | **177** | **288** | |
| Other threads, with three cold rejoins, at full size | 42 | 84 | |

1.5 times 3.99 million means 167 ns. The kernel, the wake-ups, the page walks of the table and the flow cache, and the other threads
take 138 of those, which leaves 29 ns for logic that now takes 80. Twice the rate means 125 ns, below that floor.

That floor held only for that load, and for a look-up of every packet in the table: see [the caches](look-up-caches.md).

Ideas that remain, with gains estimated from the profiles:

| Idea | Gain |
|---|---|
| Put a flow's line of the flow cache in the page of its bucket, so that one page walk serves both | Up to 10 ns in `flood-heavy` |
| Warm restarts, which the scenarios turn off | About 25 ns |
| At the first level of overload, shed only what the refusal cache cannot decide. Shedding `flood-heavy` now costs as much as classifying it (177 to 197 ns against 177 to 188), and a run that shed throughout failed 10 joins. | Joins, not time |
