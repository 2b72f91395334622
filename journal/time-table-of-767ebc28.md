# Where the time goes in commit 767ebc28

[The method and the limits](where-the-time-goes.md#method) are unchanged. The limits were measured on an EPYC of family 26. These runs are of family 25, which is
slower, so the ratios are too high. One run each on an idle 32-core virtual machine, with about 0.1 cores stolen.

| | `full-attack`, seed 9101 | `tail-latency`, seed 9104 |
|---|---|---|
| Verdict | **Failed**: 12 joins at unflooded servers | **Failed**: 61,588 established packets dropped and 115 sessions disconnected, from 1.4 s after the kill |
| Mpps; million per filter CPU-second | 82.6; 5.46 | 82.3; 5.41 |
| Filters: cores; limit; ratio | 14.9; 5.3; 2.8 | 15.0; 5.3; 2.8 |
| Trackers: the same | 5.0; 0.6; 8 | 5.3; 0.6; 9 |
| A packet's delay: p50; p99, ms | 16; 44 | 8; 74 |
| A session's propagation: p50; p99, ms | 8; 36 | 8; 606 |

| Phase, in cores per node | Half; 90%; last | Limit | Computing | Sending and receiving | Memory and other kernel | Disk | Run queue: workers; replication | Idle |
|---|---|---|---|---|---|---|---|---|
| Ramp of 83.7 s, a filter | 0.31; 0.31; 0.31 | Paced | 0.19 | 0.06 | 0.05 | 0.00 | 0.01; 0.04 | 0.69 |
| A tracker, of 2 cores | 1.44; 1.45; 1.45 | Paced | 0.82 | 0.31 | 0.20 | 0.02 | 0.66; 0.15 | 0.56 |
| Flood before the faults, a filter | 0.90; 0.92; 0.92 | 0.33 | 0.67 | 0.21 | 0.03 | 0.00 | 0.15; 0.11 | 0.10 |
| A tracker | 1.63; 1.74; 1.74 | 0.19 | 1.24 | 0.26 | 0.14 | 0.02 | 0.67; 0.20 | 0.37 |
| Flood in the upgrade of 51 s, a filter | 0.93; 0.94; 0.94 | 0.33 | 0.68 | 0.22 | 0.04 | 0.00 | 0.21; 0.05 | 0.07 |
| Four filters down (`tail-latency`), a filter | 1.00; 1.00; 1.00 | 0.43 | 0.65 | 0.21 | 0.04 | 0.00 | 0.16; 0.07 | 0.00 |
| The primary down (`tail-latency`), a tracker | 1.87; 1.94; 1.94 | 0.28 | 1.21 | 0.20 | 0.08 | 0.02 | 0.45; 0.18 | 0.13 |

| Rejoin, in seconds | Half; 90%; last | Limit | Computing | Sending and receiving | Memory and other kernel |
|---|---|---|---|---|---|
| Warm, 16 filters | 0.73; 0.81; 1.02 | 0.15 | 0.35 | 0.04 | 0.24 |
| Cold, four filters at once | 7.3; 7.6; 7.6 | 0.95 | 4.6 | 0.33 | 0.76 |
| Cold, a tracker | 11.1 | 0.95 | 8.2 | 0.54 | 1.07 |

No node is last by much: all are busy, and with four filters down the others have no idle time, so their queues overflow. The slowest warm rejoin waited for page faults.
So both roles need less to do. The largest parts, in cores per node, in `full-attack`:

| Filter | | Tracker | |
|---|---|---|---|
| The shedder, with its selection of allowed packets | 0.12 | The table's look-up | 0.20 |
| The key filter and the table's look-up | 0.12 | `FlowCache::assign_way` | 0.19 |
| The kernel's copy to user space | 0.10 | Parsing and summarizing copies | 0.19 |
| Parsing | 0.07 | The kernel's copy to user space | 0.05 |
| Applying the log to the table and the address index | 0.07 | The same | 0.05 |

In `flood-heavy` and `player-heavy`, on family 26, a quarter and a third of a filter's time is outside its worker, most of it in the three cold starts.
