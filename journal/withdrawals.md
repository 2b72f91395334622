# Withdrawals under overload and partial failure

## Problem

Routers use only `ready` filters, however few. Three faults of 6a3d1eb came from that:

- The log ran ahead of the filters. With 1% loss, a round trip of 10 ms and a continuous import, four filters left `ready` 221 times in 20 s,
  and one carried the site for 1,353 ms. In the ramp of `flood-heavy`, all three left within 0.1 s.
- A filter with a tenth of its core stayed `ready`, and lost packets for 3,952 ms of 10 s.
- A filter whose replication thread hung stayed `degraded`, and dropped the sessions established since.

## Keeping the lease

| Option | Result |
|---|---|
| A connection of their own for polls | Rejected on paper. The lease needs the filter to *apply* what the reply names, and that is in the stream. |
| A longer lease, with commits that wait for every leaseholder | Rejected on paper. Each filter's crash would stop all joins for a lease. |
| A lower minimum retransmission timeout | Not tried: the socket option needs Linux 6.15 |
| The primary limits the entries that the filters have yet to apply | Chosen |

Each row adds to the one above, and is one run of 20 s in the setting above, on 4 shared cores.

| Variant | Withdrawals | One filter alone, ms | Joins over 250 ms, of about 500 | Imports/s |
|---|---|---|---|---|
| 6a3d1eb | 221 | 1,353 | 81 | 12,000 |
| A window of 64 KiB plus twice the peak per 50 ms; once the filters are 60 ms late, 8 KiB plus the last 50 ms | 29 | 0 | 363 | 9,000 |
| Joins before adoptions at the primary | 28 | 22 | 60 | 6,000 |
| 1.5 times the peak, at least 64 KiB; early polls while the rate rises | 54 | 0 | 38 | 9,000 |
| A tracker paces its adoptions by the primary's answers | 71 | 16 | 4 | 9,000 |
| The congested window is halved after a delay of 45 ms | 2 | 0 | 0 | 6,000 |

What went wrong on the way:

- The window alone moved the backlog into the primary's one queue, where joins waited behind the import.
- The importing tracker was a backup. Its submissions filled its connection to the primary, and delayed its polls and its joins by up to 2.4 s.
- With twice the peak, a saturated link holds 100 ms of log, which is the whole lease. The smaller factor slowed the window's growth from idle: 27,648 of
  40,000 sessions arrived within 50 ms. Filters therefore poll early while their rate of changes rises.
- A congested window of 60% of the last 50 ms had 1 withdrawal. It was dropped because feedback from 16 busy filters can take over 30 ms, and the window would then collapse on a healthy site.

The cost is half of the import rate on such a link.

## Slow and flapping nodes

A filter cannot tell from its own queue whether it is slow or the whole site is flooded, and a flood that is one outer flow moves to the next filter when
it withdraws. So a voter's reply names the nodes that routers use and those with a backlog, and at most a quarter of a role waits.
With a tenth of its core for 10 s, a filter withdrew 5 times and lost no packet.

Holding a node is harmful when all flap, as on a lossy network: the next brief withdrawal would leave half of four filters. A flapping node therefore waits only
while the others have been stable. The count is in memory, so a crash loop is left to the supervisor.

### On a slower processor

On an Ice Lake virtual machine `slow-filter` failed 7 of 7 runs, with 406 to 557 ms of loss in the five that were read. No queue overflowed. The packets
that the filter held when it withdrew waited for over 1 s, which the lab counts as lost.

| Cause | Evidence | Change |
|---|---|---|
| After `SIGCONT` the kernel restarts `ppoll` with the time that remained, so a timeout of 10 ms took 90 ms | Iterations of 77 to 92 ms in "waking up", with two blocking waits per stop | The replication and BFD threads, and all other users of `Wakeup`, sleep on a timerfd |
| The backoff ended if no report of the backlog came for 20 ms | The filter was `ready` for 22 to 61 ms with its old queue | It waits until it has had no backlog for 120 ms |
| Shedding began after 65,536 packets of a backlog, and its last level after three times as many | By estimate, that took over half a second at a tenth of a core | An age that grows by 100 ms while the worker reads shows the overload after 8,192 packets |

| Build, four runs each | Longest delay, ms | Loss, ms |
|---|---|---|
| The first two changes, not measured apart | 829 to 997 | 0 to 5 |
| All three | 421 to 490 | 0 |

`poll` keeps its deadline through a stop, but counts only milliseconds. The workers keep `ppoll`, to spare them a system call per sleep.

## A hung replication thread

| Option | Result |
|---|---|
| A deadline for serving | Rejected on paper: one busy core that all replication threads share would take the whole site down |
| That deadline only if the last lease saw another filter | The same, since the others stall at the same time |
| The soft-state thread asks the other filters | Chosen. It costs nothing until a thread hangs. |

## What remains

A stall of 40 ms of one filter or its router still ends a BFD session, because it looks like the failure that must be detected within 60 ms.

## The drain ratio

The age of the oldest packet understates a starved worker's queue by its drain ratio: the span of arrivals that it reads, over the time that this takes.
Longest delay of `slow-filter` in ms, on a machine with a load average of about 100 and 1.4 to 5.7% steal time:

| Build | Four cores | Two cores |
|---|---|---|
| Withdraws at an age of 100 ms | 310 to 378 (4 runs, alternating with the last row) | 591 to 997 (6 runs) |
| Withdraws at age / ratio of 100 ms | | 671 to 1,000 (8 runs); a traced run lost packets and withdrew twice without a fault |
| The same, only below a ratio of 0.3 | 217 to 286 | 893 to 1,000 (6 runs, none with a loss, one invalid) |

- **The second row was wrong.** A worker with a quarter of its core keeps a backlog of 30 to 70 ms, and its ratio falls to a half now and then.
- **Two busy cores are not fixed.** The trace shows that the worker then gets 3% of a core, because other processes take most of its millisecond after
  `SIGCONT`. Its second read came 73 ms after the first, and draining 130 ms of arrivals took 2 s.
- **Measuring from another thread was rejected on paper.** It sees the queue sooner, but a worker that has not run for 40 ms looks the same whether it
  is starved or was preempted once, and the latter must not withdraw.
- A cold worker took over 500 ns per packet, which barred the last two levels of shedding. A starved worker now uses them anyway.
