# Control threads beside a worker

## Problem

In `novagrid` a filter has one core. During the rolling upgrade its other threads took as much of it as the worker, and the p99 delay was 5 to 17 ms.

## Result

Full size, shortened to 125 s, on an idle 32-core AMD EPYC under `perf`; one run each, not alternating. The second build also has the staged packet
pipeline and a third fewer refreshes, so only the threads' own rows can be attributed.

| Cores per filter | Before: steady | Upgrade | After: steady | Upgrade |
|---|---|---|---|---|
| Worker | 0.417 | 0.415 | 0.416 | 0.420 |
| Its wait for the core | 0.170 | 0.349 | 0.010 | 0.012 |
| Replication; thousand changes per second | 0.163; 364 | 0.160 | 0.097; 252 | 0.111 |
| Soft state and its links | 0.026 | 0.225 | 0.026 | 0.049 |
| BFD | 0.011 | 0.012 | 0.011 | 0.011 |

| Whole run | Before | After |
|---|---|---|
| Million packets per CPU-second | 1.77 | 2.36 |
| Delay p50; p99, ms | 0.67; 17.4 | 0.20; 0.85 |
| Propagation p50; p99, ms | 5.8; 14.3 | 14.1; 22.5 |
| Joins that succeeded | 100% | 100% |

## Each change

Each acts on another thread, so its gain shows there. The small copy has two filters and 50,000 changes per second; two alternating runs.

| Change | Gain by itself |
|---|---|
| A pinned worker runs in real time, within a budget | Its wait for the core: 0.07 to 0.01 cores in the small copy. It saves no CPU time: there the worker went from 0.33 to 0.345 cores, and at full size from 2,200 to 2,900 context switches per second. |
| Replication reads every 10 ms from an eighth of a core on, instead of every 7 ms from half | 0.10 to 0.045 cores in the small copy. At full size 0.04, after allowing 200 ns for each change less. |
| The handover keeps 50,000 flows per second, and its interval grows with the age of the route change | 0.176 cores in the full-size upgrade; 0.08 to 0.05 in the small copy |

**The handover's cost was its messages, not its flows.** Storing hints was 0.03 of 0.22 cores. The rest was a TLS record and a TCP segment to each of
15 peers every 2 ms. Routers change their routes within milliseconds of an announcement, so the stream stays prompt at first. It still covers
the 5 s that a slow router may take, there with up to 75 ms of delay at 16 filters.

**Weights cannot bound a packet's wait.** With 250 ticks per second, a thread that the scheduler prefers once may keep the core for 4 ms, so that
was not built. Real time starves the other threads instead, so the worker has a budget: three quarters of the core, with a burst of 4 ms. Beyond it,
with a backlog, or with under half of the lease left, it returns to its old priority for 250 ms. An overloaded filter is therefore scheduled as before.
An unpinned worker is too, because it may share its core with anything.

An overload confirmed that: in the small copy, one filter got 16 Mpps on one core of a busy machine. With real time, four runs had 20, 4, 0 and 0 failed
joins, and without it 36, 1, 3 and 0. None of them lost an established packet or withdrew a filter. Of eight runs beside a build job, one lost
11,762 packets and one withdrew a filter; seven runs of the earlier build beside them did neither. That difference was not traced.

## Not built

| Idea | Gain, computed | Why not |
|---|---|---|
| Hashes of 8 bytes instead of flows | 0.003 cores at the new rate | It needs a second format for 6a3d1eb |
| Leave out spoofed flows | 0.008 cores | A first packet does not show whether it is spoofed. Unranked flows look harmless, but their ACK needs the hint under an ACK flood. |
| One thread for replication, soft state and BFD | 0.01 cores | Soft state and BFD must run when replication hangs. The 100 wake-ups per second that remain for each cost less than the worker's 3,000. |
| Align the transmissions of the BFD sessions | 0.002 cores | |
| Fewer attack samples in a large site | 0.012 cores | Small attacks would go unlisted |
| Round the index's times up, so that most refreshes skip it | 0.01 cores | Ended sessions would hold cells that live ones need |

## The limit

A change costs about 195 ns: two or three cache misses in 1.3 GB, each with a nested page walk, and 50 ns of instructions. With the background scan that is
0.06 of the replication thread's 0.10 cores. All other threads together have 0.16 cores, so even without them the rate would rise by only 40%.
