# The figures of the releases

The sections before [version 0.2.0](#version-020) are of release 0.1.0.

## Problem
Several earlier figures came from scenarios that were never committed. Every row of the [targets](../docs/performance.md)
was measured again by a committed command, with commit `a0b4165` and the baseline in turns. Later commits were not measured here.

## Method
```sh
git worktree add ../baseline baseline
../baseline/scripts/install-packages build
cmake -S ../baseline -B ../baseline/build -G Ninja -DSEAWALL_BUILD_TESTS=ON    # After bench/build, which installs the rest.
cmake --build ../baseline/build --target seawall packet-rate replication_benchmark

# Three rounds for each mix and build. The baseline's search of flood-heavy began at 0.5.
bench/search-rate scenarios/MIX.toml --old-binary BUILD/seawall --seed $RANDOM --steps 2 --initial-factor 0.707 --step-ratio 1.414
bench/search-rate scenarios/MIX.toml --old-binary BUILD/seawall --seed $RANDOM --steps 2 --initial-factor 0.5 --per-packet --scale 0.04

# Three rounds of these two.
sudo SEAWALL_BUILD_DIRECTORY=../baseline/build bench/run --repeats 2 --match 'batched \w+-heavy(:|, 8 w|, 1,000)|(drop|forward): filter'
sudo bench/run --repeats 2

bench/compare-builds ../baseline/build build --repeats 4    # Three repeats for fan-out.
```

The baseline's mirror loop ran only the intake and not the tracker's worker, so it is not comparable. Its replication benchmark
listens on ports from 21,000, and aborted once on a VM where such a port was in use; it then ran in a network namespace.

## Lossless scrub rate
Million packets per filter CPU-second, every run. Failed runs are in brackets. Batched runs had 16 of 32 idle cores, and
per-packet runs 8 cores.

| Mix | Mpps offered | Baseline | `a0b4165` |
|---|---|---|---|
| `flood-heavy`, batched | 3.85 | (1.77), (1.79), (1.86) | |
| | 5.24 | (2.10), (2.01), (2.19) | 2.73, 2.67 |
| | 7.21 | | 3.53, (3.14), (3.42) |
| | 9.99 | | (4.14) |
| `player-heavy`, batched | 2.74 | (1.40), (1.31), (1.40) | |
| | 3.67 | (1.65), (1.70), (1.73) | 2.14, 2.21, 2.07 |
| | 4.99 | | 2.61, 2.68, 2.48 |
| `flood-heavy`, per-packet | 0.21 | 0.19, 0.19, 0.19 | 0.20, 0.20, 0.20 |
| | 0.40 | (0.26), (0.25), (0.25) | (0.30), (0.27), (0.29) |
| `player-heavy`, per-packet | 0.06 | 0.07, 0.08, 0.08 | (0.08), 0.08 |
| | 0.11 | (0.10), (0.09), (0.09) | (0.10), 0.11, (0.10) |
| | 0.20 | | (0.12) |

- Every failure of `a0b4165` was the p99 added delay, 1.06 to 8.1 ms when batched. None had a violation.
- `player-heavy` passed the highest load that two steps reach, so its 2.6 is a lower bound.
- The baseline violated P1 in 11 of its 12 batched runs. In 10 that began in the ramp, whose 600,000 joins per second it did
  not propagate within 250 ms, so those failures say little about its packet rate. At equal load the rate rose by 29% and 26%.
- The rate is far below a saturated worker's, and grows with the load. It includes replication, three cold rejoins and the
  wake-ups of partly idle workers, and two filters carry the whole load while the third is upgraded.

## Scaling and large packets
Eight workers gain 0.70 and 0.75 each, against a target of 0.85. The roofline loop, which shares only the table, gains 0.72 and
0.73, so the limit is not in the filter's logic. Eight workers and their 24 generators occupy all 32 vCPUs, which probably
share physical cores; the VM hides that. On an 8-core VM, single runs of `player-heavy` under `perf record` gave:

| Loop | Packet bytes | Workers | Mpps per core | Kernel | Look-up |
|---|---|---|---|---|---|
| Filter | 106 | 1; 4 | 5.7; 5.9 | 38%; 38% | 20%; 17% |
| Roofline | 106 | 1; 4 | 8.3; 8.2 | 57%; 55% | 25%; 26% |
| Filter | 1,000 | 2 | 2.7 | 63% | 12% |
| Roofline | 1,000 | 2 | 3.5 | 75% | 17% |

Only `RateMeter::measure` grew with four workers, to 5%. With large packets the kernel is the limit, and a filter with no
logic would forward 54 instead of 41 Gbit/s.

## Ranges
| Measure | Baseline | `a0b4165` |
|---|---|---|
| AF_XDP, drop; forward, Mpps per core | 0.84-1.20; 0.36-0.49 | 0.77-1.29; 0.38-0.46 |
| UDP sockets, the same | 0.34-0.52; 0.16-0.20 | 0.41-0.60; 0.18-0.20 |
| The peer, the same | | 0.58-0.76; 0.40-0.44 |
| The roofline by AF_XDP, the same | | 0.85-1.31; 0.44-0.50 |
| Batched, `flood-heavy`; `player-heavy` | 2.88-5.31; 3.71-5.03 | 6.18-7.80; 5.95-7.30 |
| Its roofline, which uses the build's table and sockets | 9.6-15.5; 5.9-7.4 | 13.5-16.5; 7.5-10.3 |
| Gain per worker, with eight | 0.67-1.18; 0.73-1.00 | 0.65-0.85; 0.64-0.78 |
| Gbit/s on two cores | 33-39; 37-46 | 49-60; 38-45 |
| Million changes per second to 16 filters | 0.88-1.28 | 1.93-2.26 |
| Propagation p99; maximum outside tracker faults, ms | 5.8-6.4; 14-17 | 4.0-4.1; 6-15 |
| Rejoin, cold, s; warm, ms | 1.38-1.80; 246-315 | 1.26-1.46; 165-250 |
| Longest gap; pause in establishment, ms | 61-100; 59-68 | 61-100; 54-65 |
| Slowest of three pushes of the whole set, s | 0.62-0.81 | 0.55-0.72 |
| Nine pushes of one server, median; slowest, ms | 112-245; 133-251 | 98-101; 156-256 |

## Trials on earlier commits, and what failed
- Running both mixes at once, on 16 cores each, was meant to halve the time. The vCPUs then waited 547 s for the host in a round
  of 197 s, against at most 12 s otherwise. All four batched runs of `7e8211b` failed, at least three with violations, and the baseline's
  round timed out. Per-packet, both builds passed at half the load and missed the delay bound at the full one.
- Alone, at half the load, `bc0e3ab` passed both mixes with 2.82 and 1.77, and the baseline failed both with 2.23 and 1.50.
- The first `loaded-cluster` measured right after the ramp and had only 260,000 changes per second. Its keepalive interval went
  from 40 to 35 s, its ramp became 9% faster, and its window begins 24 s later.
- The host's load decides the marginal rows. With 7% stolen time, two runs of `feda5a1` on the same VM had a propagation p99 of
  6.7 and 11 ms and warm rejoins of 242 and 714 ms; the baseline had 12 and 17 ms, and 259 and 271 ms. The final runs had 1%.
- In that period all six per-packet runs of `feda5a1` missed the delay bound, and in one a filter left `ready` during the ramp
  without a fault or a detected stall. Its cause is unknown. It did not recur in the 24 search runs of `a0b4165`.

## Commands at full size

One run of each, before release 0.1.0, against a live cluster of 3 trackers and 2 filters on 8 cores, with 25 million sessions, 45,000 servers,
100,000 prefixes and 309,000 changes per second. No command was silent for more than 0.8 s, and propagation stayed
within 30 ms.

| Command | Seconds |
|---|---|
| `init`, `status`, `bypass`, `cluster list`, `cluster add`, `drain --resume`, `rules history` | Up to 0.04 |
| `explain`, `rules add-server`, `rules remove-server`, `rules rollback`, `cluster remove`, `cluster replace` | 0.16 to 0.44 |
| `rules show`; `top`; `drain` | 0.64; 0.80; 0.3 to 1.0 |
| `rules check`, `rules diff`, `rules import`; `rules push`; dry runs | 1.2 to 1.4; 2.5; 1.7 to 2.8 |
| `capture`; `coverage`; `upgrade` | 5; 13; 14 |

[Sessions](../docs/sessions.md#time-at-full-size) has the times of the `sessions` commands.

## Version 0.2.0

Every run of commit `3d8a60f2`, in order, on two idle 32-core AMD EPYC virtual machines (family 25, model 1), each scenario in its own network namespace.
Stolen time is in CPU-seconds, for the whole machine. The longest propagation includes the ramp. Joins are those at flooded
servers in the timed part; all others succeeded there.

### Against 6a3d1eb

```sh
bench/search-rate scenarios/MIX.toml --steps 1 --initial-factor FACTOR --seed $RANDOM --old-binary BUILD/seawall
```

That command is equivalent to what ran, one run at a time. The factor of `3d8a60f2` rose by 0.15 after a lossless run, and fell by 0.15 after any other.
So no load has three lossless runs. [Performance](../docs/performance.md#lossless-scrub-rate) quotes the highest load at which every run was lossless.

| Mix | Build | Factor | Seed | Stolen | Mpps | Million per CPU-second | Delay p50; p99; max, ms | Propagation p99; max, ms | Joins: all; TCP, % | Slowest rejoin, s | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Flood | 6a3d1eb | 1 | 28068 | 1 | 9.99 | 4.03 | 0.32; 0.78; 11 | 11.0; 245 | 99.5; 97.1 | 2.66 | None |
| Player | 6a3d1eb | 1 | 19062 | 0 | 4.99 | 2.20 | 0.30; 0.61; 4.7 | 11.3; 284 | 100 | 2.78 | 517 of P1 |
| Flood | 3d8a60f2 | 1.3 | 77466 | 0 | 12.84 | 5.19 | 0.47; 1.38; 27 | 13.6; 71 | 98.4; 93.2 | 2.57 | None |
| Player | 3d8a60f2 | 1.4 | 90804 | 1 | 6.79 | 3.11 | 0.45; 0.91; 5.8 | 13.6; 46 | 100 | 2.49 | None |
| Flood | 3d8a60f2 | 1.15 | 26419 | 0 | 11.42 | 5.40 | 0.42; 0.75; 9.5 | 13.1; 27 | 99.3; 97.3 | 2.29 | None |
| Player | 3d8a60f2 | 1.55 | 71550 | 0 | 7.47 | 3.33 | 0.46; 0.99; 42 | 13.6; 70 | 100 | 2.79 | None |
| Flood | 6a3d1eb | 1 | 27950 | 1 | 9.99 | 4.06 | 0.31; 0.69; 6.2 | 11.0; 267 | 99.5; 96.9 | 2.78 | 42 of P1 |
| Player | 6a3d1eb | 1 | 52291 | 120 | 4.99 | 1.78 | 0.45; 5.25; 14 | 17.4; 1,026 | 100 | 4.26 | 473,747 of P1 |
| Flood | 3d8a60f2 | 1.3 | 4664 | 2 | 12.84 | 5.11 | 0.49; 2.82; 14 | 13.6; 81 | 99.1; 95.9 | 2.75 | None |
| Player | 3d8a60f2 | 1.7 | 96703 | 0 | 8.14 | 3.53 | 0.48; 2.50; 14 | 13.6; 40 | 100 | 2.38 | None |
| Flood | 3d8a60f2 | 1.15 | 52239 | 0 | 11.42 | 5.43 | 0.42; 0.75; 4.5 | 13.1; 48 | 99.2; 95.2 | 2.08 | None |
| Player | 3d8a60f2 | 1.55 | 3776 | 1 | 7.48 | 3.36 | 0.46; 0.94; 6.7 | 13.6; 53 | 100 | 2.36 | None |
| Flood | 6a3d1eb | 1 | 36718 | 0 | 9.99 | 3.71 | 0.35; 6.66; 15 | 11.0; 230 | 99.3; 95.5 | 3.05 | None |
| Player | 6a3d1eb | 1 | 33370 | 1 | 4.99 | 2.09 | 0.31; 0.69; 6.8 | 11.5; 355 | 100 | 2.90 | 179,084 of P1 |
| Flood | 3d8a60f2 | 1.3 | 91867 | 0 | 12.84 | 5.86 | 0.42; 0.75; 4.5 | 13.1; 29 | 98.8; 95.8 | 2.02 | None |
| Player | 3d8a60f2 | 1.7 | 48805 | 0 | 8.15 | 3.68 | 0.46; 0.93; 8.0 | 13.6; 35 | 100 | 2.12 | None |
| Flood | 3d8a60f2 | 1.45 | 90975 | 1 | 14.27 | 5.87 | 0.46; 3.26; 12 | 13.1; 33 | 98.9; 94.7 | 2.52 | None |
| Player | 3d8a60f2 | 1.85 | 67004 | 0 | 8.76 | 3.50 | 0.56; 123; 171 | 13.3; 271 | 100 | 2.58 | 76 of P1, 55,561 of P4, 4 of P5 |

The violations of 6a3d1eb began in the ramp. Those of the last run began 1.5 s into the upgrade, when two workers carry the whole load; it lost 55,543 established
packets and had one withdrawal. Its violations of P5 were not examined. No other run had a loss or a withdrawal, and the lab detected no stall in any.

### At the scenarios' own load

Each row is two runs at once, on CPUs 0 to 15 and 16 to 31 by `taskset`. A cell has the seed, the million packets per filter CPU-second, and the p99 delay in ms.

| Stolen | `flood-heavy` | `player-heavy` | Violations |
|---|---|---|---|
| 23 | 17148; 4.05; 1.06 | 86727; 2.37; 0.86 | **`flood-heavy`**: 101,170 of P1 and 13,035 of P4, from 4.6 s into the setup; propagation of 5,000 ms |
| 20 | 46871; 4.17; 0.98 | 57119; 2.46; 0.83 | None |
| 2 | 5879; 4.25; 0.83 | 66963; 2.47; 0.77 | None |
| 2 | 97350; 4.35; 0.82 | 92173; 2.52; 0.77 | **`player-heavy`**: 6,294 of P1, from 43.6 s, at the ramp's end; propagation of 290 ms |
| 0 | 76106; 4.44; 0.82 | 97537; 2.63; 0.74 | None |
| 1 | 72987; 4.45; 0.82 | 71577; 2.54; 0.78 | None |
| 1 | 43462; 4.38; 0.82 | 75007; 2.61; 0.74 | None |
| 0 | 40241; 4.35; 0.82 | 96700; 2.61; 0.75 | **`player-heavy`**: 9,170 of P1 and 3,704 of P4, from 2.0 s into the setup; propagation of 5,000 ms |
| 1 | 82853; 4.48; 0.82 | 55033; 2.65; 0.75 | None |
| 2 | 59245; 4.21; 0.83 | 10202; 2.50; 0.75 | None |
| 1 | 704; 4.60; 0.78 | `speed/all-defences`: 15481; 4.62; 0.83 | None |

- The first violation of P4 in both runs was a join to a server that was not flooded, with no reported pressure that applied to it. The host took no time from the second,
  so it is not the cause there. The logs were not kept. [An earlier ramp](burst-of-joins.md#what-remains) failed from its first seconds too. None of the 12 ramps above, which had the machine to themselves, did.
- No run lost an established packet or had a withdrawal. The slowest rejoin of a run took 2.4 to 3.2 s.
- The last row does not give the defences' cost: a scenario does not inherit its base's faults, so `speed/all-defences` has no upgrade and pays for no rejoin.
- `scale-changes` and `scale-sessions` were not run with this commit.

### Per packet

Mpps per core in the three rounds of `sudo bench/run --only per-packet`:

| Work | nftables | Sockets | AF_XDP | Routed | Bare loop on AF_XDP |
|---|---|---|---|---|---|
| Drop | 0.69, 0.69, 0.67 | 0.36, 0.46, 0.36 | 0.81, 1.18, 0.74 | 0.93, 0.70, 0.76 | 1.17, 0.65, 0.72 |
| Forward | 0.44, 0.40, 0.40 | 0.16, 0.18, 0.16 | 0.52, 0.43, 0.58 | 0.53, 0.44, 0.58 | 0.51, 0.57, 0.51 |
| `flood-heavy` | | 0.27, 0.27, 0.27 | 0.83, 0.66, 0.82 | 0.70, 0.73, 0.82 | |
| `player-heavy` | | 0.17, 0.17, 0.18 | 0.56, 0.40, 0.48 | 0.52, 0.50, 0.52 | |

Commit `0f8af25` had medians of 0.97 and 0.45 on AF_XDP, against 0.61 and 0.46 for nftables, on another machine. Both lie within these ranges, so the
change from 1.6x and 1.0x to 1.2x for both is not shown to be the code's.

### An earlier commit

Commit `a4d5bc5e` alternating with `6a3d1eb`, every run. The two scenarios ran at once, on 16 cores each:

| Traffic | Build | Load, Mpps | Million per CPU-second | Over the median of `6a3d1eb` | Delay p99, ms | Verdict |
|---|---|---|---|---|---|---|
| `flood-heavy` | `6a3d1eb` | 10.0 | 3.51†, 3.80, 3.84 | | 10.8, 13.1, 1.8 | None is lossless; two have late sessions |
| | `a4d5bc5e` | 11.4 | 4.78, 5.10 | 1.26, 1.34 | 0.91, 0.88 | Lossless |
| | | 12.8 | 5.06 | 1.33 | 5.5 | No violation |
| `player-heavy` | `6a3d1eb` | 5.0 | 1.88†, 1.94, 2.00 | | 65, 1.9, 1.5 | None is lossless; two have violations |
| | `a4d5bc5e` | 5.9 | 2.60, 2.85 | 1.34, 1.47 | 1.9, 1.7 | No violation |
| | | 6.6 | 2.82 | 1.45 | 3.3 | No violation |

† The host withheld 105 CPU-seconds from this pair of runs.

- In `flood-heavy`, with both builds, 95 to 97% of the joins succeed in the worst of the lab's groups of joins; a [shed](../docs/filtering.md#overload) attempt needs a retry.
- The 40 s that count hold about 13,000 changes of sessions per second, against 130,000 or more with `6a3d1eb`. So a part of the gain is not the packet path's.
- With the machine to itself, a precursor of `aa450de4` was lossless in one run each: `flood-heavy` at 11.9 Mpps with 5.39 million, and `player-heavy` at 6.6 Mpps with 3.09
  million. At 10.0 Mpps it reached 4.35 million, with a p99 of 1.5 ms. `6a3d1eb` did not run in turns with it.

Nanoseconds per packet of the `flood-heavy` run with 4.78 million, by sampling. The target allows 175:

| Part | ns | Bound by |
|---|---|---|
| The worker's time in the kernel | 59 | Copies, and the cost of each message |
| Session look-up | 20 | Page walks, despite [a Bloom filter](look-up-caches.md) |
| Refusal cache and shedding | 23 | The records of attempts: page walks again |
| Validation and keys | 13 | Instructions |
| Rules, challenges, admission, counting and output | 40 | Instructions, in many small parts |
| Other threads, over half of it for three cold rejoins | 38 | [The address index and the merge](rejoin.md#cold-a-short-path-for-snapshots) |
| Wake-ups and whatever else the samples miss | 16 | |
