# What the changes since 0.1.0 cost

`novagrid` ran three times on each of 1fad856 and 238b59a, alternately, with fresh seeds, on an idle 32-core AMD EPYC virtual machine.
All six runs passed, with no violation. Each cell lists the runs in order; the host took the most CPU time from the first pair.

| Measure | 1fad856 | 238b59a |
|---|---|---|
| Seed | 5276, 23699, 15015 | 13538, 15497, 7446 |
| Million packets per filter CPU-second | 2.89, 3.04, 3.06 | 2.11, 2.24, 2.12 |
| Slowest rejoin, s | 3.46, 2.95, 3.06 | 5.17, 3.44, 3.98 |
| Peak memory of a node, GB | 1.95, 1.94, 1.96 | 2.06, 2.12, 2.07 |
| Longest gap for a player, ms | 67, 67, 67 | 100, 120, 100 |
| Propagation p99, ms | 6.3, 6.3, 6.3 | 14.3, 10.5, 17.4 |
| Added delay p99, ms | 0.99, 0.86, 0.83 | 17.4, 4.1, 8.7 |
| Longest added delay, ms | 22, 22, 21 | 150, 101, 294 |

By the medians, a filter scrubs 30% fewer packets per CPU-second, a rejoin takes 30% longer, and the p99 delay is ten times as long.
A tracker is within 30 MB of the scenario's bound of 2 GiB. The cost was not attributed to single changes, which include features as well as fixes.

Each commit ran its own lab and scenario file. The newer file adds site budgets that admit the same load. The newer lab also counts packets
that are lost on the way to the killed filter, about 7,000 per run, so the gaps may not be comparable.
