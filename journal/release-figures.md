# The figures of release 0.1.0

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
