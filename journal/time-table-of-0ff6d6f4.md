# Where the time goes in commit 0ff6d6f4

As [for 767ebc28](time-table-of-767ebc28.md): one run each on an idle EPYC of family 25, here with 0.02 cores stolen, and limits that were measured on family 26.
The two tables are of different virtual machines. The lab's constant work took 10.3 cores in the first and 10.1 here.

| | `full-attack`, seed 9301 | `tail-latency`, seed 9303 |
|---|---|---|
| Verdict | **Failed**: 1 late session, and 7 joins at unflooded servers | **Failed**: 848 established packets dropped and 1 session disconnected, from 1.5 s after the kill |
| Mpps; million per filter CPU-second | 82.7; 5.65 | 82.7; 5.65 |
| Filters: cores; limit; ratio | 14.4; 5.3; 2.7 | 14.4; 5.3; 2.7 |
| Trackers: the same | 4.5; 0.6; 7.5 | 4.7; 0.6; 8 |
| A packet's delay: p50; p99, ms | 5.4; 42 | 1.7; 55 |
| A session's propagation: p50; p99, ms | 11; 35 | 16; 188 |

| Phase, in cores per node | Half; 90%; last | Limit | Computing | Sending and receiving | Memory and other kernel | Disk | Run queue: workers; replication | Idle |
|---|---|---|---|---|---|---|---|---|
| Ramp of 83.7 s, a filter | 0.29; 0.29; 0.29 | Paced | 0.17 | 0.05 | 0.04 | 0.00 | 0.01; 0.03 | 0.71 |
| A tracker, of 2 cores | 0.92; 0.98; 0.98 | Paced | 0.59 | 0.19 | 0.09 | 0.02 | 0.29; 0.05 | 1.08 |
| Flood before the faults, a filter | 0.85; 0.89; 0.90 | 0.33 | 0.61 | 0.20 | 0.04 | 0.00 | 0.06; 0.24 | 0.15 |
| A tracker | 1.42; 1.44; 1.44 | 0.19 | 1.02 | 0.23 | 0.09 | 0.01 | 0.42; 0.10 | 0.58 |
| Flood in the upgrade of 48 s, a filter | 0.90; 0.91; 0.93 | 0.33 | 0.64 | 0.21 | 0.04 | 0.00 | 0.17; 0.09 | 0.10 |
| Four filters down (`tail-latency`), a filter | 0.96; 0.98; 0.98 | 0.43 | 0.64 | 0.21 | 0.05 | 0.00 | 0.15; 0.07 | 0.04 |
| The primary down (`tail-latency`), a tracker | 1.83; 1.84; 1.84 | 0.28 | 1.16 | 0.20 | 0.09 | 0.01 | 0.41; 0.15 | 0.17 |

| Rejoin, in seconds | Half; 90%; last | Limit | Computing | Sending and receiving | Memory and other kernel |
|---|---|---|---|---|---|
| Warm, 16 filters | 0.55; 0.77; 0.80 | 0.15 | 0.28 | 0.02 | 0.21 |
| Cold, four filters at once | 5.6; 6.1; 6.1 | 0.95 | 3.9 | 0.28 | 0.56 |
| Cold, a tracker | 6.2 | 0.95 | 5.5 | 0.26 | 0.82 |

The nodes are still busy, not waiting, and none is last by much. The slowest warm rejoins computed for longer. A saturated filter sheds more, so its cost moves little with a gain;
the gain shows in the median delay and in the losses.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| No part of a filter's worker dominates | Page walks take 11.5 ns of a flood's packet, parsing 10, refusals 9, screening 6 and challenges 6; see [the worker's stalls](worker-stalls.md) |
| The kernel | Sending is 37% of a worker in `player-heavy`, at 128 segments per message, and receiving 19% in `flood-heavy`; see [wake-ups](paced-wake-ups.md). Per packet on veth it is 92%. |
| Cold starts count in the scrub rate | The three take about 8 of 54 to 66 CPU-seconds. A load needs 1.5 s of user time without a dominant part, so a gain needs [another address index](cold-load.md). |
| The upgrade bounds the lossless load | Two filters carry three shares, and above about 0.7 cores a worker's delay exceeds 1 ms |
| Trackers wait for memory | 43 ns per look-up and 82 ns per access of the flow cache, against 41 ns; see [the trackers' costs](tracker-costs.md) |
| The waits of an upgrade | 1 s of drain and 1 s of settle time per filter. [Overlapping them](bugs/overlapped-drain-stops-an-upgrade.md) stopped upgrades behind FRR. |
