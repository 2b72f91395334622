# Figures of earlier commits

[Performance](../docs/performance.md) has the current figures and the method. These are older, and each section names its commit; some of those are in the history only
[in squashed form](squashed-commits.md). The sections from "Many workers" on have not been measured since.

## Lossless scrub rate

Packets per CPU-second of whole filters, all threads counted, batched, while three filters are upgraded. A run is **lossless** if every
promise holds and the p99 added delay is under 1 ms. The rate grows with the load, so the targets compare the best lossless load with what release
`6a3d1eb` reaches at the scenario's own load: 1.5 times for `flood-heavy`, and 1.4 times for `player-heavy`.
**`flood-heavy` misses that, at 1.35**, and at 1.46 in its best run. `player-heavy` meets it, at 1.6. Both miss the goal of 2.

Commit `3d8a60f2` alternating with `6a3d1eb`, under the former's lab, one run at a time on an AMD EPYC of family 25. Every run, with the lossless ones in bold:

| Traffic | Build | Load, Mpps | Million per CPU-second | Over the median of `6a3d1eb` | Delay p99, ms | Violations |
|---|---|---|---|---|---|---|
| `flood-heavy` | `6a3d1eb` | 10.0 | **4.03**, 4.06, 3.71 | | 0.78, 0.69, 6.7 | Late sessions in the second |
| | `3d8a60f2` | 11.4 | **5.40**, **5.43** | 1.34, 1.35 | 0.75, 0.75 | None |
| | | 12.8 | 5.19, 5.11, **5.86** | 1.29, 1.27, 1.46 | 1.4, 2.8, 0.75 | None |
| | | 14.3 | 5.87 | 1.46 | 3.3 | None |
| `player-heavy` | `6a3d1eb` | 5.0 | 2.20, 1.78†, 2.09 | | 0.61, 5.2, 0.69 | Late sessions in all |
| | `3d8a60f2` | 6.8 | **3.11** | 1.49 | 0.91 | None |
| | | 7.5 | **3.33**, **3.36** | 1.59, 1.61 | 0.99, 0.94 | None |
| | | 8.1 | 3.53, **3.68** | 1.69, 1.76 | 2.5, 0.93 | None |
| | | 8.8 | 3.50 | 1.67 | 123 | 55,543 established packets lost during the upgrade, and late sessions |

† The host withheld 120 CPU-seconds from this run, and at most 2 from the others.

- Much of the gain comes from the higher load, at which `6a3d1eb` was not run. [At the scenarios' own load](#repeated-runs) the rates are far lower.
- The 40 s that count hold about 13,000 changes of sessions per second, against 130,000 or more with `6a3d1eb`. So another part of the gain is not the packet path's.
- In `flood-heavy`, 98.4 to 99.3% of the joins at flooded servers succeed, against 99.3 to 99.5% with `6a3d1eb` under its smaller flood. For TCP alone that is 93 to 97%,
  against 96 to 97%; a [shed](../docs/filtering.md#overload) attempt needs a retry. In the timed part, all other joins succeed.

The [journal](release-figures.md#version-020) has the seeds, and an earlier commit's profile.

### Repeated runs

The target is no violation in ten runs of ten at the scenarios' own load. **Both miss it.** Commit `3d8a60f2`, with two scenarios at once on 16 cores each:

| Traffic | Load, Mpps | Runs without a violation | Million per CPU-second: median (range) | Delay p99, ms |
|---|---|---|---|---|
| `flood-heavy` | 10.0 | 10 of 11 | 4.35 (4.05 to 4.60) | 0.78 to 1.06 |
| `player-heavy` | 5.0 | 8 of 10 | 2.53 (2.37 to 2.65) | 0.74 to 0.86 |

No run lost an established packet or withdrew a filter. All three failures are in the ramp of 600,000 joins per second, before the timed part. In one, sessions
took up to 290 ms to reach a filter. In the other two, 3,704 and 13,035 joins failed, starting in the ramp's first 5 s; the cause is unknown.

## The whole site

These scenarios run 16 filters with one core each, 3 trackers and the lab on the 32 cores, batched, with 2 million half-open flows per second. `novagrid` and
`full-attack` have a crash and 16 upgrades. In `tail-latency` four filters die at once, and then the primary.
**The target, to pass at 80 Mpps, is met in five runs of six, and only on the faster kind of machine.**

Every completed run of commit `3d8a60f2`, with fresh seeds. All but the last are of one AMD EPYC of family 26. Stolen time is what the host withheld:

| Scenario | Mpps | CPU-seconds stolen | Verdict | Established packets lost | Late sessions | Delay p99, ms | Propagation p99, ms | Million packets per filter CPU-second |
|---|---|---|---|---|---|---|---|---|
| `full-attack`, 75 s | 82.7 | 79† | Passed | 0 | 0 | 1.7 | 27 | 7.4 |
| | 82.7 | 29 | Passed | 0 | 0 | 0.86 | 20 | 8.3 |
| | 82.7 | 177 | Passed | 0 | 0 | 16 | 44 | 7.1 |
| `tail-latency`, 50 s | 82.7 | 82† | Passed | 0 | 0 | 3.2 | 34 | 7.4 |
| | 82.7 | 24 | Passed | 0 | 0 | 0.94 | 20 | 8.5 |
| | 82.7 | 196 | **Failed** | **9,942** | **92** | 34 | 66 | 6.8 |
| `novagrid`, 360 s | 22.7 | 237† | Passed | 0 | 0 | 1.2 | 23 | 3.0 |
| | 22.7 | 283 | Passed | 0 | 0 | 1.3 | 23 | 3.2 |
| | 22.7 | 83 | Passed | 0 | 0 | 0.77 | 19 | 3.3 |
| The same on family 25 | 22.2 | 3,286† | **Failed** | **66,073** | **12,856** | 188 | 229 | 2.4 |

† Under `bench/time-breakdown`.

At 80 Mpps a filter uses about 0.7 of its core, and 0.8 while four are down. If the host then slows that core, the filter withdraws or its queue
overflows, as in the failed run of `tail-latency`. In the failed run of `novagrid` the host withheld a quarter of the time, and sessions also expired late.

Earlier commits passed one run of six at 80 Mpps on a less steady machine of family 26, and none of five on family 25, where the lab cannot send that load.
The [journal](where-the-time-goes.md) has those runs, and each phase's time beside its limit.

## Rejoins and memory

From a node's start until it is `ready`, in the runs on family 26 above; the rows of `flood-heavy` and `player-heavy` have the slowest rejoin of each [scrub-rate run](#lossless-scrub-rate). A filter has one core
unless the row says otherwise. The [journal](rejoin.md) has the limits of all three targets.

| Measure | Target | Result |
|---|---|---|
| Warm, in `full-attack`, s | 0.5 | 0.30 to 0.80, with medians of 0.37 to 0.48: **missed** by the slowest |
| Warm, in `novagrid`, s | 0.5 | 0.81 to 2.0, with medians of 0.88 to 1.5: **missed** |
| With its memory, after a crash in `full-attack`, s | | 0.87 to 1.7 |
| Cold, in `novagrid`, s | 2 | 3.4, 7.1 and 8.9: **missed** |
| Cold, four at once in `tail-latency`, s | 2 | 3.4 to 5.2: **missed** |
| Cold, a tracker on two cores in `tail-latency`, s | | 6.0 to 8.5 |
| Cold, with a second, shared core (`flood-heavy`), s | 2 | 2.0 to 2.8: **missed** |
| The same in `player-heavy`, s | 2 | 2.1 to 2.8: **missed** |
| Peak memory of a filter; a tracker in `novagrid`, MiB | 1,536 | 1,987; 1,952: **missed** |

In the profiled run of `novagrid`, two thirds of each rejoin went to mapping and zeroing new memory, which is slow when a virtual machine's host must supply the pages.

## Per-packet rate

Million packets per second (Mpps) that one core handles at saturation, including the kernel's receive work. The next hop's work is
left out for all. nftables with conntrack has 5 million sessions. Commit `3d8a60f2`, by `sudo bench/run --only per-packet`; medians of
three alternating runs, with the worst run in brackets. A ratio is the median of the three rounds' ratios. The goal is 2x for both:

| Work | Path | Seawall | nftables | Over nftables | Target |
|---|---|---|---|---|---|
| Drop | [AF_XDP](../docs/packet-ports.md) | 0.81 (0.74) | 0.69 (0.67) | 1.2x | 1.8x, **missed** |
| | [Routed](../docs/packet-ports.md#routed-delivery) | 0.76 (0.70) | | 1.1x | |
| | UDP sockets | 0.36 (0.36) | | 0.5x | |
| Forward | AF_XDP | 0.52 (0.43) | 0.40 (0.40) | 1.2x | 1.3x, **missed** |
| | Routed | 0.53 (0.44) | | 1.2x | |
| | UDP sockets | 0.16 (0.16) | | 0.4x | |
| `flood-heavy` | AF_XDP | 0.82 (0.66) | | | |
| `player-heavy` | AF_XDP | 0.48 (0.40) | | | |

Runs on AF_XDP vary by up to 1.8x, and a bare loop on it is no faster than the filter within that noise: 1.1x and 1.3x. In an earlier
[profile](per-packet-path.md#the-limit), over 80% of the core goes to the kernel's copies on veth, which a card in zero-copy mode does not make.

## Many workers

The rate of 16 workers of one filter over that of one, without sockets. One run of `build/packet-rate scaling`, with commit `a281da57`:

| Flood | Classifying | Shedding |
|---|---|---|
| At one server | 13.6 to 14.2 | 11.2 to 11.3 |
| At all servers | 12.6 | 12.7 to 13.6 |

## Overload

In `scenarios/overload`, one filter with 100,000 sessions gets 20.4 Mpps on two cores, with `--scale 0.83`. The target is that no player's
packet is lost and that 99% of the joins elsewhere succeed. **Two of the four failed one run of three.** The worst figures of three runs of commit `9a2344e`:

| Flood | Established packets lost | Delay p99, ms | Joins at other servers | Joins at flooded servers |
|---|---|---|---|---|
| One 5-tuple | 0 | 29 | 100% | 100% |
| At ten servers | 0 | 40 | 100% | 71% |
| At all servers | **1,880** | 54 | 99.9% | 58% |
| At ten servers, and two of three workers share a core | **19,136** | 121 | 100% | 59% |

`overload/tracker`, where two trackers share one core under 8 Mpps, **fails** too: 98.9% of the joins at other servers succeed, and many late.

### Reordering

Workers that [share a backlogged queue](../docs/packet-ports.md#how-workers-share-the-load) can reorder packets. This is the percentage of players'
packets that a later one overtakes, with a constant backlog; the worst of three runs of commit `a271927` or earlier, on a busy machine.

| Time between the two packets | Whole cores | One worker has half a core |
|---|---|---|
| 0.2 ms | 0.13 | 0.57 |
| 1 ms | 0.008 | 0.07 |
| 8 ms, as in a game at 128 Hz | 0 | 0.004 |
| 16 ms | 0 | 0 |

## Replication and failover

One run each with commit `0f8af25`, 3 trackers and 16 filters; a fifth of the sessions are IPv6. The first five rows are of
`build/replication_benchmark`, which has no packet path, and the others of whole nodes in `scale-changes`:

| Measure | Target | Result |
|---|---|---|
| Million changes per second, of 3 offered | 3 | 3.0 |
| Million new sessions per second | | 2.9 |
| Propagation p99 at 300,000 changes per second, ms | 5 | 3.7 |
| Pause in establishment when the primary dies, ms | 500 | 31 |
| Sync bytes per change | 16 for IPv4 | 20.8: 16 for IPv4 and 40 for IPv6 |
| Longest gap for a player, filter killed, ms | 200 | 100 |
| Packets lost, filter upgraded | 0 | 0 |

[Rule commands](../docs/rule-commands.md#speed) has the time of an edit, and [sessions](../docs/sessions.md#time-at-full-size) that of the
commands that read the table.

In `sudo bench/run`, conntrackd sends 84,000 changes per second to one node. Offered 117,000, its p99 propagation is 0.5 s
over the first 150,000 sessions.

## Four times the site

Each scenario grows one dimension, under a 20 Mpps attack:

| Scenario | Size | Commit | Result |
|---|---|---|---|
| `scale-changes` | 1.2 million changes per second | After `02eeccca` | Passes one run of two, with 1.28 million. The other, on a slower host, **fails** with 1.06 million, two ticks in 5 s and a withdrawn filter. The filters [have little headroom](primary-cost.md#the-clocks-stops-in-scale-changes). |
| `scale-sessions` | 100 million sessions | `067abc1e` | **Fails** with 2,000 checks of late sessions, from 11 s of its ramp on, and 364 failed joins. No established packet is dropped; 5,708 MiB per node and a rejoin of 12.6 s. Commit `5e998df` passed. |
| `three-sites` | 25 million sessions over links of 10, 30 and 60 ms | `067abc1e` | Passes one run of one. Propagation takes at most 178 ms, and new sessions pause for 489 ms of the permitted 1,000. |
| `scale-nodes` | 64 filters on 19 cores, and 8 trackers | `5038438e` | **Fails** with millions of late sessions, but drops no established packet. The filters [saturate their shared cores](primary-cost.md#why-72-nodes-do-not-fit-on-one-machine). |
| `scale-active-sessions` | 2 million changes per second | `21649fcb` | **Fails** with 953,000 per second, no tick for 10 s, late sessions and failed joins, but drops no established packet. Later [experiments](primary-cost.md#the-clocks-stops-in-scale-changes) reach 1.4 million. |

Without a packet path, 64 filters and 8 trackers carry 1.21 million changes per second, with no resent report and a propagation p99
of 18 ms (`5e998df`).

`scale-machines`, with those nodes on 72 machines, has **never passed**; the [journal](separate-machines.md) has the runs.

## The whole site on 0ff6d6f4

Every run, on family 25. None passed.

| Scenario | CPU-seconds stolen | Mpps | Why it failed | Established packets lost | Delay p99, ms | Propagation p99, ms | Million packets per filter CPU-second |
|---|---|---|---|---|---|---|---|
| `full-attack` | 1† | 82.7 | 1 late session, and 7 failed joins | 0 | 42 | 35 | 5.65 |
| | 28 | 81.2 | 14 violations of P1, such as late sessions, and 13 of P4 | 0 | 50 | 45 | 5.39 |
| | 1 | 82.7 | 2 failed joins | 0 | 42 | 35 | 5.66 |
| `tail-latency` | 2† | 82.7 | 1 session disconnected, and late ones | **848** | 55 | 188 | 5.65 |
| | 1 | 82.7 | 53 disconnected, and late ones | **18,500** | 74 | 401 | 5.67 |
| | 1 | 82.7 | 49 disconnected, and late ones | **17,500** | 86 | 344 | 5.67 |
| `novagrid` | 79 | 22.7 | 3 violations of P1, such as filters that left `ready` | 0 | 1.1 | 31 | 2.67 |
| | 2,057† | | 3,122 disconnected; the ramp stalled | **2.8 million** | | | |

† Under `bench/time-breakdown`.

At 80 Mpps a filter uses 0.9 of a core of family 25, and all of it while four are down, so its queue can overflow.
