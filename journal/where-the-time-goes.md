# Where the time goes

## Question

`full-attack` and `tail-latency` fail at 80 Mpps. Which of the filters, the trackers and the lab lacks CPU time, in which phase, and how far is each
from what its hardware could do? The scenarios need 32 idle cores, so they ran on a borrowed virtual machine of that size.

## Method

`sudo bench/time-breakdown SCENARIO` samples every thread's CPU time and run queue wait from `/proc` twice per second, and all cores with `perf` at 199 Hz.
A kernel sample's stack says whether it sends, receives, maps memory or works on the disk. The machine is an AMD EPYC of family 26 with 32 vCPUs and 64 GiB,
and no hardware counters. Seeds were fresh. Packets are [batched](../docs/performance.md#method), so the figures are Seawall's own cost and describe no deployment.

The load is paced, so the ramp and the flood last as long as the scenario says on every node. Their measure is the CPU time that a node needs.

| Limit | How it was counted |
|---|---|
| A packet: 59 ns | The bare loop of `packet-rate`, which only receives, looks up and forwards, with novagrid's mix on 8 cores of this machine: 16.6 and 17.3 million per CPU-second. It applies no rule and no budget. |
| A change: 82 ns per node | Two random accesses, to the table and the address index, at the 41 ns that a loop of nothing but prefetches takes in these filters |
| A cold rejoin: 0.95 s | Decrypting 0.52 GB (0.26 s) and 50 million random writes (0.55 s), both [measured earlier](rejoin.md) on other machines, and zeroing the table (0.13 s) |
| A warm rejoin: 0.15 s | Reading the table once (0.085 s) and zeroing the caches (0.06 s) |

## Before: commit 21649fcb

One run each. The host withheld 39, 15 and 63 CPU-seconds; in the timeline of `full-attack`, 4. Costs are in cores, for all nodes of a role.

| | `full-attack` | `tail-latency` | `novagrid` |
|---|---|---|---|
| Verdict; established packets dropped | **Failed**; 0 | **Failed**; 0 | Passed; 0 |
| Violations | 3 withdrawals, 1 late session | 1 late session | None |
| Mpps; timeline, s | 82.7; 75 | 82.7; 50 | 22.7; 360 |
| Filters: cost; limit; ratio | 12.3; 5.3; 2.3 | 12.4; 5.3; 2.4 | 8.0; 1.8; 4.5 |
| Trackers, with 8.5 Mpps of mirror: the same | 4.2; 0.6; 7 | 4.5; 0.6; 8 | 4.2; 0.6; 7 |
| The lab; idle cores | 7.8; 8.4 | 8.2; 7.3 | 4.2; 16.5 |
| A packet's delay: p50; p99, ms | 0.41; 42 | 0.42; 35 | 0.25; 0.86 |
| A join, with the players' round trip: p50; p99, ms | 82; 606 | 82; 188 | 60; 104 |
| A session's propagation: p50; p99, ms | 12; 35 | 13; 36 | 15; 23 |

Phases, of `full-attack` unless they name another scenario. The first column is what half, 90% and all of the nodes took or needed; the others are means per node.

| Phase | Half; 90%; last | Limit | Computing | Sending and receiving | Memory and other kernel | Disk | Run queue | Idle, and for what |
|---|---|---|---|---|---|---|---|---|
| Start of 19 nodes†, s | 7.7; 8.3; 8.7 | 0.13 | 3% | 1% | 74% | 0% | | 22%: the trackers' first view |
| Ramp of 83.7 s, a filter, cores | 0.31; 0.31; 0.31 | 83.3 s, paced | 0.20 | 0.05 | 0.04 | 0.00 | Worker 0.01 | 0.69: packets |
| A tracker, of 2 cores | 1.30; 1.30; 1.30 | | 0.71 | 0.26 | 0.17 | 0.04 | Workers 0.54 | 0.70: packets |
| Flood before the faults, a filter | 0.67; 0.75; 0.75 | 0.33 | 0.45 | 0.16 | 0.03 | 0.00 | Worker 0.02; replication 0.17 | 0.33: packets |
| A tracker | 1.31; 1.31; 1.31 | 0.19 | 0.87 | 0.20 | 0.11 | 0.01 | Workers 0.37 | 0.69: packets |
| Flood in the upgrade, a filter | 0.73; 0.75; 0.77 | 0.33 | 0.50 | 0.17 | 0.05 | 0.00 | Worker 0.05; replication 0.19 | 0.27: packets, and its restart |
| Four filters down (`tail-latency`), a filter | 0.85; 0.90; 0.91 | 0.43 | 0.57 | 0.20 | 0.05 | 0.00 | Worker 0.08; replication 0.21 | 0.15: packets |
| The primary down (`tail-latency`), a tracker | 1.75; 1.85; 1.85 | 0.28 | 1.09 | 0.21 | 0.11 | 0.02 | Workers 0.48 | 0.25: packets |
| Failover of a filter, ms of loss | 61, once | 60: BFD | | | | | | All: the router's detection |
| Failover of the primary (`tail-latency`), ms without a new session | 122, once | 1: a round trip | | | | | | Not divided |
| Cold rejoin of four filters (`tail-latency`), s | 3.8; 4.4; 4.4 | 0.95 | 68% | 5% | 11% | 0% | | 16%, with the run queue: the donor |
| Cold rejoin of one (`novagrid`), s | 2.5, once | 0.95 | 74% | 7% | 13% | 0% | | 6%: the same |
| Warm rejoins of 16 filters, s | 0.40; 0.73; 0.97 | 0.15 | 43% | 6% | 36% | 2% | | 13%: the peers' answers |

† The times are from the logs of another run, and the shares are a filter's in `novagrid`, whose start took 9.3 s. Right after 56 GiB had been touched, a start took 4.5 s.

A thread waited for the disk for at most 0.5% of any phase.

### Why the last were last

| Last | Cause | Evidence |
|---|---|---|
| The slowest 1% of packets, and the filters that withdrew | A slower core, for 0.5 to 2 s at a time | The lab's constant work took between 5.5 and 9.0 cores, and the delay rose with it. Steal time was at most 2% of those cores, so the host's other load probably shares their caches or hardware threads. In the 0.5 s before one withdrawal, that filter's replication thread took 0.27 cores instead of 0.13 for the same log. |
| Filters that had been upgraded | More work | For a minute after a warm start they had no [key filter](look-up-caches.md#floods-the-key-filter). Their look-ups took 0.119 cores, against 0.064 in `tail-latency`. |
| The slowest 1% of joins | Waiting for the client's retry | An overloaded filter sheds the attempts at flooded servers. At 20 Mpps the p99 is a sixth. |
| Warm rejoins, and the start | The host's page faults | Mapping memory took 0.20 to 0.29 s in the five slowest warm rejoins, and 0.03 to 0.16 s in the others. |
| Cold rejoins | More work | The loading thread computes throughout, a third of the time in the address index. |

So the filters were busy, not waiting: they have a margin of a third on average, and a core's speed varies by more than that.

## Changes

Each has a function of its own in the profile, so its gain shows apart. For the prefetches, one run upgraded every second filter to the new build, so that both
builds met the same host at the same time. Cores per filter at 80 Mpps:

| Change | Before | After |
|---|---|---|
| The key filter survives a warm start: look-ups in upgraded filters, in different runs | 0.119 | 0.064 |
| The address index prefetches 128 updates in a loop of their own, not one per update | 0.033 | 0.016 |
| The same for the key filter | 0.028 | 0.023 |
| The same for the flow cache, in the refusal of first attempts | 0.036 | 0.032 |
| The whole filter in that run; 0.008 of the gain is a restarted filter's emptier budget table | 0.725 | 0.685 |

86% of the index's time had been in one prefetch instruction: about 100 ns per update, because the next one was too far away for their page walks to overlap.
[An earlier trial](rejoin.md#warm-the-derived-state-of-a-clean-stop) had found no difference, but it loaded snapshots on a noisy machine.

The late sessions were single ones, first forwarded after 480 ms, which is the lab's next packet. The report now names a slow join's class and server: one was a TCP
join at a server under the reflection, with a handshake of 3.1 s. The last level of shedding had dropped its ACK twice, and the trackers keep
[99% of such flows for 3 s](../docs/profiles.md). That level now [counts the reflection separately](shedding.md#quiet-addresses-at-the-last-level).

| Tried or guessed | Result |
|---|---|
| A separate prefetch loop for the shedder's sketch | No gain: 2.1 times the time of `select_by_service` with both. Reverted. |
| That the BFD thread's constant work measures a core's speed | It tripled at each withdrawal, but a withdrawal gives it work too |
| Ten filters instead of 16, to hold the last level long enough for a comparison | They needed only 0.78 cores for 8.3 Mpps each, with no dropped packet, and were rarely at that level. So mean load does not cause it. |
| That late sessions in a ramp came from a newer commit | On one machine, the newer build had none with 1.0 cores stolen, and the older one 1.3 million with 3.4 |

### Runs between the two tables

A and B lack some of the changes: A has only the first, and B all but the shedding. C has all.

| Build | EPYC family | Scenario | CPU-seconds stolen | Mpps | Established packets dropped | Withdrawals | Late sessions | Verdict |
|---|---|---|---|---|---|---|---|---|
| A | 26 | `full-attack` | 11 | 82.7 | 0 | 1 | 0 | Failed |
| A | 26 | `tail-latency` | 8 | 82.7 | 0 | 2 | 0 | Failed |
| B | 26 | `tail-latency` | 34 | 82.7 | 0 | 0 | 0 | Passed |
| B | 26 | `full-attack` | 28 | 82.7 | 0 | 1 | 1 | Failed, also with 2 failed joins |
| C | 25 | `full-attack` | 906 | 63.6 | 128,062 | 26 | 2.6 million | Failed |
| C | 25 | `tail-latency` | 499 | 65.2 | 1,067,707 | 3 | 33,262 | Failed |
| C | 25, another | `full-attack` | 715 | 73.6 | 0 | 154 | 6.4 million | Failed |
| C | The same | `full-attack` | 198 | 75.3 | 7,794 | 5 | 175,294 | Failed |
| C | The same | `tail-latency` | 374 | 73.5 | 5,145 | 181 | 1.0 million | Failed |

On family 25 the lab cannot send the load: its ten cores are full at 76 Mpps, with 7.9 of them in the kernel's send path, against 4.9 on family 26.

## After: commit 3d8a60f2

The first run of each, on another machine of family 26; [performance](../docs/performance.md#the-whole-site) lists all runs. The host withheld 79, 82 and 237
CPU-seconds. The limits are those measured on the first machine.

**The passes are not the changes' alone.** This host was steadier: the lab's constant work took 6.3 to 7.7 cores in `full-attack`, against 5.5 to 9.0 before. The
old build did not run on it. Relative to the lab's cost, the filters' fell by 6% and the trackers' rose by 3%.

| | `full-attack` | `tail-latency` | `novagrid` |
|---|---|---|---|
| Verdict; established packets dropped | Passed; 0 | Passed; 0 | Passed; 0 |
| Mpps; timeline, s | 82.7; 75 | 82.7; 50 | 22.7; 360 |
| Filters: cost; limit; ratio | 11.2; 5.3; 2.1 | 11.2; 5.3; 2.1 | 7.7; 1.8; 4.3 |
| Trackers: the same | 4.2; 0.6; 7 | 4.4; 0.6; 7 | 4.3; 0.6; 7 |
| The lab; idle cores | 7.5; 9.5 | 7.7; 8.8 | 4.3; 16.1 |
| A packet's delay: p50; p99, ms | 0.36; 1.7 | 0.38; 3.2 | 0.26; 1.2 |
| A join: p50; p99, ms | 82; 129 | 82; 129 | 63; 104 |
| A session's propagation: p50; p99, ms | 11; 27 | 11; 34 | 15; 23 |

| Phase | Half; 90%; last | Limit | Computing | Sending and receiving | Memory and other kernel | Disk | Run queue | Idle, and for what |
|---|---|---|---|---|---|---|---|---|
| Start of 19 nodes†, s | The last: 4.4 | 0.13 | 8% | 4% | 7% | 0% | | 81%: the trackers, which load the rules |
| Ramp of 83.7 s, a filter, cores | 0.31; 0.31; 0.31 | 83.3 s, paced | 0.19 | 0.05 | 0.05 | 0.00 | Worker 0.01 | 0.69: packets |
| A tracker, of 2 cores | 1.40; 1.40; 1.40 | | 0.73 | 0.27 | 0.19 | 0.10 | Workers 0.62 | 0.60: packets |
| Flood before the faults, a filter | 0.64; 0.65; 0.65 | 0.33 | 0.44 | 0.16 | 0.03 | 0.00 | Worker 0.01; replication 0.13 | 0.36: packets |
| A tracker | 1.32; 1.34; 1.34 | 0.19 | 0.89 | 0.23 | 0.12 | 0.02 | Workers 0.40 | 0.68: packets |
| Flood in the upgrade, a filter | 0.69; 0.69; 0.70 | 0.33 | 0.47 | 0.16 | 0.05 | 0.00 | Worker 0.01; replication 0.17 | 0.31: packets, and its restart |
| Four filters down (`tail-latency`), a filter | 0.82; 0.84; 0.85 | 0.43 | 0.55 | 0.17 | 0.07 | 0.00 | Worker 0.04; replication 0.25 | 0.18: packets |
| The primary down (`tail-latency`), a tracker | 1.55; 1.77; 1.77 | 0.28 | 0.98 | 0.20 | 0.19 | 0.02 | | 0.45: packets |
| Failover of a filter, ms of loss | 55, once | 60: BFD | | | | | | All: the router's detection |
| Failover of the primary (`tail-latency`), ms without a new session | 73, once | 1: a round trip | | | | | | Not divided |
| Cold rejoin of four filters (`tail-latency`), s | 4.3; 4.3; 4.3 | 0.95 | 62% | 5% | 22% | 0% | | 11%, with the run queue: the donor |
| Cold rejoin of one (`novagrid`), s | 8.9, once | 0.95 | 27% | 3% | 70% | 0% | | 0% |
| Warm rejoins of 16 filters, s | 0.45; 0.51; 0.57 | 0.15 | 48% | 6% | 34% | 1% | | 11%: the peers' answers |
| The same in `novagrid`, s | 1.5; 1.9; 2.0 | 0.15 | 21% | 2% | 73% | 1% | | 3%: the same |

† In the logs of two other runs, half of the nodes were ready 0.0 and 0.5 s before the last.

The last rejoins were those of `novagrid`. Zeroing new memory took 5.5 s of its cold one, and mapping memory 1.1 s of each warm one, against 0.1 s in `full-attack` with the same
binary ten minutes earlier. `full-attack` ran right after 56 GiB had been touched, so the host probably had to supply those pages again.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A filter has one core and a margin of a third, so a host that halves that core's speed for 0.5 s makes it withdraw, which fails the run | On the unsteady machine, four of six runs at 80 Mpps had such a withdrawal, and none dropped a packet |
| With four filters down the margin is a fifth, and a slow core's queue can overflow before it withdraws | The third run of `tail-latency`, with 196 CPU-seconds stolen, lost 9,942 packets. The losses began 0.14 s after the kill, at a filter whose delay was 93 ms. |
| **Open:** a handshake that spans the primary's death can be late | One session in each of two runs of `tail-latency`, 0.6 and 0.8 s after the kill. The second was a TCP join at an unflooded server that took 1.1 s. Its first summaries were probably older than those that the trackers resend; this was not confirmed. |
| A backlog raises the cost, because queued packets have left the cache | At the last level of shedding, receiving took 0.27 cores instead of 0.13, while parsing took 1.4 times as long |
| A filter is at 2.1 times its limit, and no part dominates | The largest are the kernel's receive path with 0.11 cores, the look-up with 0.056, first attempts in the flow cache with 0.052, and parsing with 0.047 |
| Stolen time | Profiled runs with up to 2.4% of the timeline stolen passed. With 26%, even `novagrid` overflowed queues, and its clock slowed so that sessions expired late. |
| A handshake of over 3 s at a flooded server can still be evicted, and its session is then late | Two single late sessions in `full-attack` before the change to the shedding, one of them traced to this, and none in three runs after it. Those were on a steadier host, so only unit tests show that change's effect. |
| Trackers are at 7 times a limit that counts only receiving and look-ups | Their two cores are 70% busy, and 89% while one tracker is down. Their largest part is the look-up, with 0.13 cores. |
| Rejoins are at 3 to 4 times their limits, and far more if the host must supply the memory | A cold one computes for 2.4 to 2.7 s on its one core |
| The lab | On family 25 it cannot send 80 Mpps from its ten cores |
