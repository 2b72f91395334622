# What the changes since 0.1.0 cost

Each scenario ran three times on release 0.1.0 (1fad856) and on a later commit, alternately, with fresh seeds, on an idle 32-core AMD EPYC
virtual machine. Each cell lists the runs in order. Each commit ran its own lab and scenario file. The newer files add site budgets that admit
the same load. The newer lab also counts packets that are lost on the way to the killed filter, about 7,000 per run, so the gaps may not be
comparable. No cost was attributed to single changes, which include features as well as fixes.

## `novagrid`

| Measure | 1fad856 | 16ee08e |
|---|---|---|
| Seed | 23992, 17873, 19364 | 20675, 16802, 11323 |
| Verdict | One late session, passed, passed | All passed |
| Million packets per filter CPU-second | 2.90, 3.08, 3.09 | 2.19, 2.31, 2.13 |
| Slowest rejoin, s | 3.76, 3.24, 3.05 | 4.52, 3.83, 5.23 |
| Peak memory of a node, GB | 1.94, 1.94, 1.94 | 2.12, 2.06, 2.06 |
| Longest gap for a player, ms | 67, 67, 67 | 100, 100, 100 |
| Propagation p99, ms | 6.3, 6.3, 6.1 | 10.8, 10.5, 14.1 |
| Added delay p99, ms | 1.15, 0.86, 0.82 | 6.0, 3.5, 9.0 |
| Longest added delay, ms | 27, 33, 21 | 150, 110, 105 |

By the medians, a filter scrubs 29% fewer packets per CPU-second, a rejoin takes 40% longer, and the p99 delay is seven times as long.
A tracker is within 30 MB of the scenario's bound of 2 GiB. Three earlier pairs with 238b59a all passed, with similar figures and a p99 delay of up to 17 ms.

### With the later fixes

The same method, but the release ran only twice, for lack of time. In its first run the CPUs waited 553 s in all for the host,
against at most 16 s in the other runs.

| Measure | 1fad856 | f0971ee |
|---|---|---|
| Seed | 32285, 26005 | 15944, 4189, 2859 |
| Verdict | Both passed | All passed |
| Established packets dropped | 0, 0 | 0, 0, 0 |
| Packets lost on the way to the killed filter | 7,047, 6,683 | 7,815, 8,649, 7,076 |
| Million packets per filter CPU-second | 2.69, 3.04 | 2.23, 2.15, 2.18 |
| Slowest rejoin, s | 3.76, 3.09 | 4.65, 4.83, 4.81 |
| Peak memory of a node, GB | 1.96, 1.94 | 2.07, 2.07, 2.08 |
| Peak memory of a filter, GB | Not reported | 1.96, 1.96, 1.96 |
| Longest gap for a player, ms | 67, 67 | 100, 100, 100 |
| Propagation p50, ms | 1.5, 1.6 | 5.5, 5.4, 5.5 |
| Propagation p99, ms | 10.2, 6.3 | 10.5, 10.5, 13.8 |
| Longest propagation, ms | 44, 31 | 63, 46, 50 |
| Added delay p99, ms | 2.3, 0.88 | 4.0, 4.2, 9.2 |
| Longest added delay, ms | 32, 23 | 177, 113, 132 |

By the medians of f0971ee against the release's second run, a filter scrubs 28% fewer packets per CPU-second, a rejoin takes 56% longer, and
the p99 delay is five times as long. Those three medians lie within the ranges of 16ee08e, so these runs show no further cost in them.
The longest added delay reached 177 ms, against 150 ms with 16ee08e.

### With ad34af0

The same method. **One of the three runs of ad34af0 failed**, with two violations of P1. The first was that `filter-1` left the ready state
without a fault, at 77.6 s; the lab detected no machine stall. The second violation's text and the nodes' logs were not kept, and the cause
was not determined; [U2](bugs/U2-withdrawal-under-clock-drift.md) has the same symptom. No run disconnected a session, and at least 99.99% of the joins succeeded in each.

| Measure | 1fad856 | ad34af0 |
|---|---|---|
| Seed | 15508, 9877, 19352 | 4048, 6928, 726 |
| Verdict | All passed | Passed, passed, **failed** |
| Violations of P1 | 0, 0, 0 | 0, 0, 2 |
| Established packets dropped | 0, 0, 0 | 0, 0, 0 |
| Packets lost on the way to the killed filter | 7,498, 9,167, 8,094 | 7,893, 7,045, 6,914 |
| Million packets per filter CPU-second | 2.87, 2.49, 2.95 | 2.09, 2.16, 2.10 |
| Slowest rejoin, s | 2.94, 4.68, 2.90 | 4.55, 4.70, 4.87 |
| Peak memory of a node, GB | 1.94, 1.96, 1.94 | 2.07, 2.12, 2.07 |
| Peak memory of a filter, GB | Not reported | 1.96, 1.96, 1.96 |
| Longest gap for a player, ms | 67, 132, 67 | 114, 100, 100 |
| Propagation p50, ms | 1.4, 2.0, 1.6 | 5.5, 5.5, 5.6 |
| Propagation p99, ms | 6.3, 56.3, 6.4 | 14.3, 13.8, 14.6 |
| Longest propagation, ms | 46, 240, 27 | 34, 39, 121 |
| Added delay p50, ms | 0.23, 0.58, 0.22 | 0.38, 0.34, 0.37 |
| Added delay p99, ms | 1.01, 23.0, 0.91 | 17.9, 7.0, 20.0 |
| Longest added delay, ms | 34, 149, 53 | 253, 173, 200 |
| Total wait of the CPUs for the host, s | 16, 1,920, 6 | 38, 5, 52 |
| Machine stalls that the lab detected | 0, 7, 0 | 0, 0, 0 |

By the medians, a filter scrubs 27% fewer packets per CPU-second than in the release, a rejoin takes 60% longer, and the p99 delay is 18 times as long.
Against f0971ee, the median rate is 4% lower and the rejoin is no slower, but the median p99 delay rose from 4.2 to 17.9 ms, and the longest
added delay from 177 to 253 ms. The two runs of ad34af0 with the longest delays also waited longer for the host than any run of f0971ee, and those
two commits did not run alternately, so these runs do not show whether the code or the host caused that rise.

### With 4151d0b

The same method. **Only one of the three runs of 4151d0b passed.** No run disconnected a session, and at least 99.99% of the joins succeeded in each.

| Measure | 1fad856 | 4151d0b |
|---|---|---|
| Seed | 27345, 31349, 1002 | 25269, 8443, 10796 |
| Verdict | All passed | **Invalid**, passed, **failed** |
| Violations of P1 | 0, 0, 0 | 0, 0, 2 |
| Violations of P4 | 0, 0, 0 | 0, 0, 3 |
| Withdrawals without a fault | 0, 0, 0 | 41, 0, 0 |
| Established packets dropped | 0, 0, 0 | 0, 0, 0 |
| Packets lost on the way to the killed filter | 8,639, 7,973, 6,832 | 9,809, 7,754, 7,296 |
| Million packets per filter CPU-second | 3.03, 3.03, 3.08 | 2.09, 2.18, 2.16 |
| Slowest rejoin, s | 3.46, 2.92, 2.76 | 4.87, 4.48, 4.08 |
| Peak memory of a node, GB | 1.94, 1.94, 1.96 | **2.17**, 2.08, 2.07 |
| Peak memory of a filter, GB | Not reported | 1.96, 1.96, 1.96 |
| Longest gap for a player, ms | 67, 67, 67 | 137, 100, 100 |
| Propagation p50, ms | 1.5, 1.6, 1.6 | 5.6, 5.4, 5.8 |
| Propagation p99, ms | 6.3, 6.3, 6.3 | 26.1, 10.5, 14.3 |
| Longest propagation, ms | 31, 30, 26 | 119, 116, 67 |
| Added delay p50, ms | 0.22, 0.22, 0.22 | 0.42, 0.32, 0.34 |
| Added delay p99, ms | 0.88, 0.98, 0.85 | 17.9, 3.6, 19.5 |
| Longest added delay, ms | 23, 24, 20 | 132, 171, 614 |
| Total wait of the CPUs for the host, s | 10, 32, 5 | 510, 14, 8 |
| Machine stalls that the lab detected | 0, 0, 0 | 11, 0, 0 |

In the invalid run, 80 checks failed within 1 s of a machine stall, and a tracker exceeded the scenario's bound of 2 GiB by 23 MB.
The nodes' reasons for the 41 withdrawals are unknown: the lab ran without `--keep`, and then deletes the logs of an invalid run.

In the failed run, `filter-1` at 68.0 s and `filter-7` at 73.0 s did not forward a session 250 ms after its handshake. At 69.6 s, three joins to
servers that were not flooded failed without a fault. The propagation rows are `propagation_ms`, whose maximum of 67 ms shows that it omits those
two sessions. No node logged a withdrawal other than a drain. The logs had one slow iteration of a replication thread: 54 ms at `filter-4`, in live messages,
with no CPU time. The cause was not determined. The lab detected no stall and the CPUs waited only 8 s for the host, so nothing points to the host
for this failure, or for that run's p99 delay of 19.5 ms and longest delay of 614 ms.

By the medians, a filter scrubs 29% fewer packets per CPU-second than in the release, a rejoin takes 54% longer, and the p99 delay is 20 times as long.
None of those three medians of 4151d0b is worse than that of ad34af0, but the longest added delay and the peak memory are. Later commits were not measured.

## `full-attack`

All six runs failed, and none dropped a packet of an established session. Release 0.1.0 failed only because its lab did not reach the load.

| Measure | 1fad856 | cf8ec9e |
|---|---|---|
| Seed | 6091, 30753, 28710 | 15268, 27335, 25683 |
| Attack, Mpps | 77.0, 78.3, 77.9 | 80.3, 80.4, 76.0 |
| Joins at attacked servers, % | 99.99, 99.96, 99.99 | 97.6, 98.0, 95.1 |
| Violations of P1; P4 | 0 | 6; 282, 22; 432, 14; 911 |
| Million packets per filter CPU-second | 5.40, 5.50, 5.53 | 5.34, 5.35, 5.08 |
| Slowest rejoin, s | 1.53, 1.25, 1.22 | 2.80, 2.94, 2.82 |
| Added delay p50, ms | 1.5, 1.9, 1.3 | 33, 33, 39 |

So this load is beyond the newer filters' cores, and was just within those of the release. The host took much CPU time from the last run.

## `scale-active-sessions`

The release has no such scenario. cf8ec9e failed three of three runs (seeds 13112, 16843, 19205) and dropped no packet of an established
session. It carried 1.56, 1.35 and 1.26 million changes per second, with 140, 180 and 301,545 violations of P1, and 130, 201 and 1,185 of P4.

## `overload`

These ran alternately on 238b59a and 9a2344e with `--scale 0.83`. `one-tuple` and `ten-servers` passed every run. Established packets lost:

| Scenario | 238b59a | 9a2344e |
|---|---|---|
| `all-servers` | 0, 1,473, 1,530 | 0, 1,880, 0 |
| `half-core` | 0, 69,147, 0 | 0, 0, 19,136 |

An earlier commit had passed three runs of three on another machine. Whether the code or the machine is slower was not determined.

## aa1b6bd6 against f719d86

Alternating runs at full size on an EPYC of family 25, with fresh seeds and at most 1 CPU-second stolen. All twelve passed. Rates are in million packets per filter CPU-second.

| Scenario | f719d86 | aa1b6bd6 | 0ff6d6f4, on another machine |
|---|---|---|---|
| `flood-heavy` at 10 Mpps | 4.88, 4.73, 4.87 | 5.04, 4.70, 4.89 | 4.93, 4.74, 4.91 |
| `player-heavy` at 5 Mpps | 2.60, 2.65, 2.58 | 2.95, 3.00, 2.96 | 2.96, 2.90, 3.01 |

So the fixes since 0ff6d6f4 cost no measurable rate. At this load, `flood-heavy` is no faster than the release.
