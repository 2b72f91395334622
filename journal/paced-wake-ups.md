# The cost of a paced wake-up

## Problem

A busy worker sleeps 2,200 times per second. In `flood-heavy`, the scheduler charged the workers 55 CPU-seconds and `perf` saw 49: 23 µs per
wake-up passed with interrupts off. The kernel programs the hardware timer when the sleep starts, when it expires, and when the tick restarts
after the idle time. In a virtual machine each of those is a VM exit. The first and the last are skipped if an earlier timer is already queued.

So the pacer has two timers, and arms the one for the next sleep before it waits for the current one.

## Measurements

A real-time thread that spins for 120 µs every 450 µs; CPU time beyond that in µs per wake-up, three alternating runs on an AMD EPYC of family 26:

| Sleep | µs |
|---|---|
| `clock_nanosleep` | 31.5, 34.3, 30.7 |
| One timerfd, armed after each wake-up | 33.0, 30.5, 31.0 |
| **Two, armed one sleep ahead** | 17.1, 23.1, 20.9 |

Whole runs on that busy machine differ by 20%, so variants took turns at random every 17 ms inside one worker. It had a third of the
scenario's load and 500,000 sessions. The figures are the worker's nanoseconds per packet, with the p99 of µs from arrival to sending in brackets.
Each variant had about 3 s per run, and equal ones agree within 2%. Steal time was 0.3% and 1.0%. *W* is the time that a batch took.

| Period, µs | `player-heavy`: run 1 | Run 2 | `flood-heavy`: run 1 | Run 2 |
|---|---|---|---|---|
| Before: at most 400, and 600 − *W*, from the end of the read | 227 | 210 (590) | 142 | 134 (710) |
| **Armed ahead: at most 450, and 650 − *W* (run 1) or 675 − *W*** | 211 | 200 (600) | 137 | 132 (700) |
| At most 500, and 750 − *W* | | 198 (670) | | 130 (880) |
| At most 562, and 900 − 2*W* | | 195 (730) | | 132 (800) |
| The same, with reads of 4,096 datagrams, not 2,048 | | 193 (730) | | 129 (880) |
| The same, with reads of 1,024 | | 197 (710) | | 137 (680) |
| At most 675, and 1,000 − 2*W*, with reads of 4,096 | | 190 (860) | | 126 (980) |

A period now runs from one deadline to the next, so it includes the 50 µs of waking up and reading that used to be added to it. An interval
of 225 µs therefore gives the wake-ups and the delay that 200 µs gave. It gains 5 to 7% and 1 to 4%. On bare metal, where programming the timer
is cheap, it should gain nothing.

Longer periods and larger reads buy 1 to 2% for each 100 µs of delay. The lossless rate is bound by that delay, so they were rejected.

## Light loads

**The first version made a lightly loaded tracker's worker 15 to 20% slower.** It does not run in real time, so its sleeps had also had 50 µs of timer slack, which
a timerfd lacks. And its reads are often empty, so a timer that was armed ahead only cut the next sleep short. Now an empty read ends the periodic reads, and the
period is 16 *W* instead of 8 *W* up to its maximum. Cores per worker, with the variants of a row in one run, and steal time of 0.4 to 1.3%:

| Worker | Before | Armed ahead | Not after an empty read | **And 16 *W*** |
|---|---|---|---|---|
| Tracker, 0.13 Mpps | 0.147 | 0.176 | 0.166 | |
| | 0.144 | | 0.165 | 0.149 |
| Tracker, 0.9 Mpps | 0.150 | | 0.151 | 0.151 |
| Filter, 0.5 Mpps | 0.219 | | 0.203 | 0.187 |
| Filter, `player-heavy` | 0.356 | 0.339 | 0.338 | |
| | 0.326 | | 0.309 | 0.310 |
| Filter, `flood-heavy` | 0.429 | 0.419 | 0.411 | |
| | 0.412 | 0.404 | 0.401 | |
| | 0.384 | | 0.373 | 0.372 |

The light tracker still pays 0.005 cores. At 0.5 Mpps the filter's median delay rises from 260 to 300 µs, and its p99 from 550 to 560.

## Not kept

| Tried | Result | Why not |
|---|---|---|
| A connected socket for the output, which caches the route | 3% of a `player-heavy` worker, and 1.5% in `flood-heavy` | It reports an ICMP error by failing a later send, so forged ICMP could drop players' packets |
| Finding each datagram's predecessor in its flow in a pass of its own | 4.2 to 4.7 instead of 5.0 to 6.5 ns per datagram in the sender alone | Under 1% of a filter, for more code |
| Real time up to seven eighths of the core, not three quarters | At 8.4 Mpps and 0.79 cores, 20% instead of 21% of the packets took over 1 ms; at 0.9 cores, 58% instead of 59% | No gain |
| A period of 900 − 2*W* or 800 − 2*W* µs at 0.6 cores | 0.13% and 0.31% took over 1 ms, instead of 0.07% | No gain |

## What remains

Sending is 37% of a `player-heavy` worker: about seven messages per batch at 7 µs each, five of them with the kernel's maximum of 128 datagrams. No function in it has
over 2%, and on loopback it includes the receiver's protocol stack. Receiving is 19% of a `flood-heavy` worker, half of it the copy from another core's cache.

In one full-size `flood-heavy` at 14.8 Mpps, with builds running beside it, a worker used 0.5 to 0.6 cores before the upgrade, and at most 0.3% of the sampled packets took
over 1 ms. During the upgrade, one worker kept that delay at 7.4 Mpps for 3 s, with 0.62 to 0.67 cores. At 0.7 to 0.9 cores the workers left real time, and 2 to 98% took over 1 ms.
So the upgrade bounds the lossless load. The builds took some of those cores' time, and the run also failed in its ramp.
