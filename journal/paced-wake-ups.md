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
