# The lab's traffic and its ground truth

## Problem

The lab must hold 25 million sessions, open each by a real handshake, account for every one of 2 million player packets
per second and send 20 to 80 million attack packets per second, on the quarter of a 32-core machine that 19 nodes leave to
it. It must not blame the product for its own lateness, and packets must not show which of them are attacks.

## Decisions

| Question | Choice | Rejected on paper |
|---|---|---|
| Where is a session's tuple? | Nowhere. A keyed permutation maps (slot, generation) to the tuple and back, so a session is 12 bytes. Attacks and control probes use other numbers of the same permutation: they look alike and never collide. | A hash map of tuples costs more memory than the product's table, and a miss per packet. |
| Which thread handles a forwarded packet? | Any. The kernel picks a socket at random, and the receiver passes 24 bytes to the sender's thread, under one lock per batch. Attack packets are derived from their tag and answered in place. | Steering by inner header cannot work, because one GRO batch mixes all senders. |
| How is a packet accounted for? | A 32-byte record in send order, judged 1 s after every receive socket has been emptied past its send time | Counters per session cannot tell a loss during a failover from a violation. |
| When is a session established? | When a probe that the rules deny first passes a filter | Asking a node would let the product vouch for itself. |
| Timers for steady traffic | None: a cursor sweeps the slots once per packet interval | 25 million timers |

## Cost per packet

Two lab threads against a sink that only forwards, with 16 filter addresses, on the 32-core VM while other builds ran. One
run each, so differences under 20% mean little.

| Step | Attack, Mpps per thread | Players mirrored both ways, Mpps per thread |
|---|---|---|
| First version | 5.2 | 0.69 |
| Zipf table of 45,000 columns replaced by about 150 groups; records and sessions prefetched | - | 1.0 |
| Attack frames derived 32 at a time before any is written | 5.35 | - |
| Batches sent from where they were written, and one hash fewer per route | 7.3 | 1.27 |
| 128 segments per kernel packet instead of 64 | 9.4 | - |

The Zipf table was the surprise: 360 kB looked like an L2 hit, but the kernel's work between batches evicts it, and that one
load took 23% of a thread. The guess that hashing limited the attack was wrong: about 60% of the time is the kernel's. That is
why `segments_per_batch = 128` gains so much. It is off by default because a network card joins at most 64 datagrams, so it
would flatter the filters' figures too.

## Sending 80 Mpps

At 20 Mpps the seven lab threads were 90% busy, half of it in the kernel. Deriving and writing one attack packet took 43 ns.

A bare loop gives the floor. It sends 128 datagrams per kernel packet to three receivers, while compilers run on other cores:

| Sender | Microseconds per kernel packet |
|---|---|
| One `sendmsg` each, receivers on other cores | 22.2 (38% of all samples were the wake-up's interrupt) |
| The same from a connected socket | 18.3 |
| Four per `sendmmsg`, connected; 32 | 13.2; 11.0 |
| 80-byte instead of 128-byte datagrams | No change beyond 3%, so the size classes stay |
| Receivers on the sender's core | 6.7, which is 19 Mpps |

The cost is per kernel packet, and the kernel allows no more than 128 segments, so the remaining gains were wake-ups and user time.

| Change | Gain by itself |
|---|---|
| Deriving and writing each frame in one inlined loop | 43 to 39 ns. The profile was flat over about 250 instructions. Dropped. |
| `FloodWriter`: the varying words of 32 packets in one loop, stored into a template | 33 ns without AVX-512; 9.5 ns with it, and 23 ns with a fifth IPv6, which stays scalar |
| Up to four kernel packets of consecutive flows go to one filter in one call | The table above; it also removes the route look-up and the copy into a batch per filter |

One thread against five real filters on an 8-core VM, alternating, three runs each: 4.6, 4.6 and 5.0 Mpps before; 14.4, 12.4 and
14.9 Mpps after. That is just short of the 15 Mpps that was the aim: the writer takes about 14 of the 69 ns per packet, and the rest is the kernel's. The filters'
own rate in those runs rose from 3.3 to 5.9 Mpps per CPU-second, because they woke less often per packet: compare two builds of
the product only under one build of the lab.

At the full 80 Mpps the lab then used 8.9 cores, 64% of it in the kernel, and the filters' cores were 88% busy and lost 1%.

| Change | Gain by itself |
|---|---|
| The template stays in the buffer, and IPv6 packets are written after the others | 9.5 to 6.3 ns; 23 to 21 ns with a fifth IPv6 |
| Each thread connects its own sockets. Before, all shared the main thread's per-CPU route entry. | 4.5% of the profile was that entry's reference count |
| Both, one thread, alternating | 13.4, 12.1, 13.2 Mpps before; 14.8, 13.3, 14.5 after. With three threads the CPU time fell by only 1 to 5%. |
| The router's buckets are divided exactly, and bursts take turns among the filters | No gain in the lab. 4,096 buckets placed at random give 16 filters shares with a standard deviation of 6%, which overloaded the busiest. |

A size class of 96 bytes for floods was rejected on paper. It would save 4% of the lab, but players' small packets must have the
same padding, and their own part-filled kernel packets would cost as much.

The ramp cost 4.7 microseconds per join, 30% of it in the heap of join timers. With a calendar of milliseconds two threads open
563,000 sessions per second instead of 404,000 (600,000 were requested; one run each).

## Fitting novagrid on one machine

The load was never the problem: the lab reached the full rates on 5 to 7 cores at the first attempt. Scheduling was.

| Run (25M sessions, 20 Mpps, 30 s) | Established packets dropped | Added delay p50 | Propagation max |
|---|---|---|---|
| Nothing pinned | 3.2 million | 17.9 ms | 836 ms |
| Workers pinned; each role has its own cores | 0 | 0.12 ms | 625 ms |
| Trackers get two spare cores; no node may run on another's worker core | 0 | 0.18 ms | 257 ms |

- Unpinned, 22% of the machine was idle while four filter workers shared one core. The scheduler balances weights, and one
  control thread at nice -10 weighs as much as nine workers.
- With six cores for six tracker workers, control threads starved the workers, and their sockets dropped 1.5 million kernel
  packets of the mirror.
- The remaining delay came with waves of 1.3 million changes per second, three times the mean. The cursor swept the sessions
  in the order in which they had joined, so it met whole cohorts whose refreshes were due. It now visits blocks of 16 slots in
  a scattered order. That was only part of the cause: later runs still had waves of 0.8 to 1.1 million.

Those runs were shortened. The full scenario then took eight attempts, one run each; all but the last were stopped early.

| Change before the attempt | Result |
|---|---|
| Scattered phases | One filter lost 6,638 packets in the ramp while a conntrack benchmark ran beside it; propagation 698 ms |
| None, with compilers running beside it | Trackers' sockets overflowed during the rule push and each cold rejoin; propagation 1.8 s |
| Workers at the same priority as replication, with sanitizer tests running beside it | Worse: 1,334 withdrawals and 66,022 drops. The two causes were not separated. |
| Workers halfway between replication and background work; 4 ms batches | No drop; propagation 617 ms while a tracker served a snapshot |
| Four cores for the trackers' control threads alone; 6 lab threads | Propagation 357 ms, a cold rejoin of 10.2 s, and the lab fell 3% short. Reverted. |
| Three cores per tracker, 7 lab threads, ramp at 250,000 per second | Stopped by hand in the ramp, to turn on warm restarts |
| Warm restarts | Clean through all 17 restarts; at 273 s, 17 joins missed the deadline (273 ms) in a wave of 850,000 changes per second |
| Replication puts inserts before refreshes, paces refreshes when commits are slow, and staggers disk images | Passed (commit e47f2af): no violation, propagation p99 32 ms and maximum 210 ms, rejoins up to 2.8 s, 1.96 GB per node |

The margin is thin, and the pass is one seed on an otherwise idle machine. With cold restarts the scenario has never passed:
a filter confined to one core needed 6 to 10.6 s, and the donor's work delayed joins.

## Room to spare at 80 Mpps

On an idle 32-core machine, ten lab threads reached 72.7 Mpps on 9.7 cores. The kernel had 60% of the samples, its copy alone 17%,
and `FloodWriter` 22%. The first guess was that this machine's lack of AVX-512 explained the writer. That was half of it: a
refactoring had passed a `Flow` by value, and GCC had silently stopped vectorizing the loop for every instruction set.

| Change | Nanoseconds per packet to derive: SSE4; AVX2; AVX-512 |
|---|---|
| Before | 21.6; none; 25.6 |
| The `Flow` by reference, and an AVX2 version | 13.0; 7.0; 2.2 |
| 32-bit multiplications for the address and the port | 10.9; 5.4; 1.5 |
| A burst that the rules deny is written once and sent to every filter once | No change per packet written, but `full-attack` writes 47% fewer |

With these, `full-attack` and `tail-latency` sent all of their 82.5 Mpps on 7aecdf5, in one run each. That was on another machine of
the same kind, and the lab's CPU use was not recorded.

Each filter still sees every denied 5-tuple only once, so its load is the same. Rejected on paper: replaying a fixed ring of
packets by `splice`, which would save the kernel's copy but repeat 5-tuples at a filter; and padding floods to 96 bytes, for 4%.

On a slower machine the ten threads still needed 9.4 cores and fell short at times, because the router's BFD (0.23 cores) and the
status polls (0.2) land on single threads' cores. A late thread now leaves its denied flood to threads with spare time. Floods above
13 Mpps also have up to 16 kernel packets per call, and IPv6 frames reuse the vectorized fields. Those two together took one saturated
thread from 15.0, 12.8, 12.9 and 15.7 Mpps to 14.3, 15.5, 13.5 and 18.4, in alternating runs on a busy machine, which is within the
noise. 69% of a thread is the kernel's, two thirds of that per kernel packet, so the lab cannot become much cheaper.

## Whole clusters on veth

The lab sends with `AF_PACKET`, not AF_XDP: any thread can then send to any node, and the kernel's flow hash picks the queue as RSS
would. veth's ring has 256 entries, fewer than a batch, so a qdisc holds the rest. Threaded NAPI puts each side's receive work on
its own cores.

`per-packet` at 400,000 packets per second, on a busy machine: no loss, 317,000 to 331,000 packets per filter CPU-second, and 1.5
lab cores. On a filter's core the NAPI thread took 31% and the worker 21%. So veth's own receive path, which copies the packet and
frees memory of another core, costs more than the product does.

## Why the median delay doubled after 1fad856

The same product showed twice the median added delay under the newer lab. A thread sends 4 ms of flood within 0.5 to 0.9 ms, so a
player's delay depends mostly on whether its batch leaves before or after that. A batch leaves when it has 512 datagrams, and
otherwise last. At 1fad856, handshakes and the floods that are too slow for bursts went into the same batch first, and filled it
before the bursts. The interleaver now holds those back, so the players wait behind the whole flood.

Two filters of 6a3d1eb under 2.8 Mpps from one thread, 8 s per run, alternating; median delay in ms:

| Load | Lab of 1fad856 | Lab of 6a3d1eb |
|---|---|---|
| 6,000 players, and 200,000 SYNs per second that fill the old batch | 0.23, 0.24, 0.24 | 0.51, 0.56, 0.58 |
| The same with 10,000 SYNs, so that neither lab fills it | 0.35, 0.37, 0.37 | 0.38, 0.40, 0.37 |
| 15,000 players, whose joins fill the old batch | 0.15, 0.16, 0.16 | 0.50, 0.49, 0.44 |

| Change to the newer lab, with the third load | Median |
|---|---|
| Every denied burst is written anew. The first guess was that a faster lab sends steeper bursts. | 0.49, 0.49 |
| A large client packet no longer flushes the batches. That was the second guess. | 0.47, 0.50, 0.46 |
| Clients are not interleaved | 0.21, 0.17 |
| The batches are flushed before the floods | 0.14, 0.14 |

The order stays. Players at the head of a batch would find room in an overflowing queue more often than on a real link, which
would flatter every overload scenario. The delay is an upper bound, and only spreading the bursts over the batch interval would
remove the lab's part. That costs the lab and the filters a wake-up per burst, and was not tried.

## Taking the lab out of the added delay

That decision was reversed, because a third position is neither the best nor the worst: a player's batch now leaves at a random
position among the thread's bursts, and so meets the queues that an attack packet meets. Two more causes turned up. Each thread
slept for one interval from its own last batch, so the threads drifted and their bursts at times coincided; they now take turns on
a fixed grid. And the budget check, BFD and the status polls could run on a filter's core; they no longer can.

`novagrid`'s rates with 5 million sessions and no fault, on an idle 32-core machine without AVX-512, 8 s per run, alternating,
with the same nodes (1bc8ed5, whose workers already preempt other threads):

| Lab | Delay p50, ms | p99, ms | Million packets per filter CPU-second |
|---|---|---|---|
| Before | 0.37 (the host took CPU time), 0.19, 0.20 | 19.5, 0.78, 0.78 | 1.96, 2.30, 2.28 |
| All three changes | 0.16, 0.17, 0.17 | 0.77, 0.93, 0.74 | 2.24, 2.21, 2.21 |
| Only the grid | 0.17 | 0.61 | 2.32 |
| Only the random position | 0.18 | 0.91 | 2.28 |
| Only the cores | 0.19 | 0.70 | 2.41 |

So at full size the lab's part of the median was small, and its part of the p99 is within the noise: 16 filters divide each
thread's bursts. It matters in small copies. With two filters and two threads on a busy machine, the p50 fell from 0.45, 0.41 and
0.42 ms to 0.38 in all three runs, and the p99 from 1.76, 1.41 and 1.44 to 1.02, 1.15 and 1.09. The filters' rate falls by about 3%,
presumably because a more even flood wakes them more often. Compare builds only under one lab.

The status polls were a wrong guess: on loopback they use no TLS. The 13 ms that a filter spent once per second outside its worker
were its own traffic report.

## Toward 120 Mpps

One thread at `full-attack`'s share, 8 Mpps, on a busy machine: 47% in `sendmmsg` (13% allocating and zeroing pages, 5% copying),
15% writing floods, 25% players and answered half-open flows, and 12% in the other threads. No other item is above 3%.

| Attempt | Result |
|---|---|
| A denied burst goes into kernel pages once, and to 16 filters by `sendfile`; by `tee` and `splice` | 4.4 to 4.7; 3.7 to 4.4 µs per kernel packet instead of 5.0. A kernel packet of only 1 KiB costs 2.6 to 2.9. That is at most 5% of the lab, and it also makes the filter's receive call 12% cheaper. Dropped. |
| `FloodWriter` restores only the templates that an IPv6 packet has overwritten | Slower: 9.6% of the profile instead of 5.6%. Dropped. |
| The threads' arrival counts are summed once, not once per budget, and idle budgets are skipped | Kept. The sum grows with the threads. |
| Packets for a server skip the parser that looks for challenges | Kept; about 1% |

On the machine without AVX-512, ten threads sent 80.5 Mpps on 9.5 cores, and eleven sent 111 Mpps on 10.7.

## Rates of changes after the longer refresh interval

A refresh now lasts 0.57 to 0.63 timeouts, which took `novagrid` to 252,000 changes per second, below its minimum of 300,000.
Shorter timeouts restore the rates without changing a packet; two scenarios also needed more keepalives. The estimates come from a
model of joins and keepalives, and the measurements from one full-size run of 5e998df.

| Scenario | Timeout; keepalive, s | Thousand changes per second: minimum | Estimate without; with the change | Measured |
|---|---|---|---|---|
| `novagrid` and its variants | 120 to 100 | 300 | 272; 347 | |
| `scale-sessions` | 240 to 160 | 300 | 73; 419 | 419, passed |
| `scale-changes` | 30 to 26 | 1,200 | 1,071; 1,286 | 1,243, passed |
| `scale-active-sessions` | 18 to 15; 12 to 11.5 | 2,000 | 1,710; 2,126 | |
| `scale-nodes` | 24 to 18; 16 to 14 | 300 | 240; 342 | Failed: 64 filters saturated their 19 cores, and lost packets |
