# What each kind of flood costs a filter

One filter with one worker, 5,000 sessions, and a flood from random sources at 4,096 servers. Nanoseconds of the worker per packet, the kernel included.
One run each, on a machine with a load average of about 100 and 2 to 8% steal time, so only the order is reliable.

| Kind | 0.4 Mpps, not shedding | 5 Mpps, shedding |
|---|---|---|
| `fragment`, with its budget | 1,163 | 192 |
| `complete_handshake` | | 160 |
| `blind_handshake` | | 152 |
| `malformed` | 396 | 136 |
| `syn` | 892 | 133 |
| `udp_connect` | 880 | 132 |
| `ack` | | 129 |
| `query` | 1,111 | 127 |
| `reset` | | 121 |
| `udp_data` | 894 | 120 |
| `syn_ack` | | 118 |
| `reflection` | | 65 |

At 5 Mpps only `fragment` saturates the worker. The others leave it 0.2 to 0.7 of its core, so they shed at the first levels.

## Fragments

| Step, each added to the one above | `fragment` at 2 x 0.4 Mpps: p99 delay, ms | At 5 Mpps: p99 delay, ms; established packets lost |
|---|---|---|
| ba3ddb7 | 104, 127 | 221 to 311; 4,869 to 18,403 in three runs of three |
| Shedding starts on a growing backlog | 68 | |
| A budget for every datagram without a session; prefetched address index | 6.9 to 62 | 41, 115; none |
| Maps with inline keys; the batch is rebuilt in ranges | 3.8 to 20 | 46 to 180; 75 to 2,390 in three runs of seven |
| The shedder prefetches 8 fragments ahead instead of the whole batch | 3.2, 3.5, 6.3 | 43 to 60; none in three runs |

The steal time was 0.1 to 13.5%, and 1.5 to 2.9% in the last row. A prefetch of 1,024 lines at once left 15% of the worker's time in the look-up's first load.
`node_hash_map` reads every node in a rehash, which was the suspected cause of delays of 50 ms; that was not confirmed apart.
Fragments still cost half as much again as other floods: they fail two fast parsers first, and a later one needs the address index.

A ring for a datagram's first arrival, without allocation, was rejected on paper: two fragments of three would cost the same as before.

## Other paths

Alternating with ba3ddb7, three runs each:

| Path | Before | After |
|---|---|---|
| `udp_data` at ten servers, 8 Mpps: ns per packet | 97, 102, 104 | 103, 99, 100 |
| 0.5 Mpps of players: million packets per filter CPU-second | 2.05, 2.04, 2.15 | 1.91, 2.07, 2.20 |

The screen for `allow` rules took 4% of a saturated worker in its first form, which had a branch on the address family.

## Why shedding did not protect `tail-latency`

A copy with four filters on four cores, 720,000 sessions and the same mix of attacks had two filters killed. The others got 8.1 Mpps each, and about 10 Mpps in
a second run whose generator fell behind. Both reached the last level and lost no established packet, with 0.88 to 0.93 of a core for the worker and 0.1 of waiting.
The shedder took about a tenth of the time. The kernel's copy, parsing and the session look-up took about half, and no shedding can skip them.

So the loss was not reproduced. At full size the twelve remaining filters get 6.9 Mpps each, and a worker already uses 0.77 of its core at 5.2 Mpps, beside 0.11 for
replication. By that arithmetic the cause is the cost per packet with 25 million sessions, not the choice of level. That is unconfirmed.
