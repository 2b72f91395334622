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

## Fragments at a UDP flood's cost

`build/flood_benchmark` times the filter alone. In it, a fragment took 244 ns against a UDP flood's 95 while classifying, and 104 against 45 while shedding.
Other load moved one binary's figures by 25%, so each change's gain is from the samples of its functions, in ns per packet of the flood:

| Change | Mode | Before | After |
|---|---|---|---|
| A count of sources by hash lets a new datagram be charged without the shard's lock and without a second parse | Classifying | 110 | 39 |
| The budgets' two lines are prefetched; hashing the target ahead costs 6 ns, which is included | Classifying | 28 | 18 |
| The shedder's `FloodedTargetCache` also holds packets without ports | Shedding | 19 | 6 |
| Later fragments are parsed after the others, so that the parser's branches are predictable | Both | 22 | 15 |
| A fast parser for IPv4 fragments of UDP | Both | 15 | 7 |
| Invalid datagrams are parsed once, and skip the screen (`malformed`) | Shedding | 46 | 18 |
| Fixed intrusive buckets replace the buffer's two hash maps | Mean of both | 22 | 17 |

Two ideas failed. Keeping the general parser's `Packet` in registers gained nothing by itself: it runs too many instructions. With `push_front`, the buckets were
slower than the maps, because it reads the bucket's first node.

The worker's ns per packet in the lab, with the kernel, as in the first table. The host had a load average of 80 to 230, the filter a core of its own, and the steal time was
0.4 to 0.7%. At 5 Mpps a worker starts and stops shedding by its utilization, which narrows the differences. Runs without a mark took turns:

| Kind | 5 Mpps, before | 5 Mpps, after | 1.5 Mpps, after |
|---|---|---|---|
| `udp_data` | 107, 109, 133 | 111, 126, 106 | 291, 237, 234 |
| `fragment` | 172, 146, 142 | 122, 130, 114 | 354, 324, 316 |
| `complete_handshake` | 137† | 107, 108, 119; 155‡ | 314, 304, 282; 368‡ |
| `blind_handshake` | 127† | 149‡ | 366‡ |
| `query` | 118† | 119‡ | 360, 410, 351 |
| `syn` | 104† | 108‡ | 358, 346, 324 |
| `udp_connect`, `ack`, `syn_ack`, `reset` | 107 to 111† | 105 to 117‡ | 213 to 244‡ |
| `malformed` | 113†, 100 | 83, 93‡ | 126‡ |
| `reflection` | 62† | 50‡ | 117‡ |

† One run, in which `udp_data` took 109. ‡ One run before the fixed buckets and the prefetch for queries, in which `udp_data` took 112 and 225.

- Fragments cost 1.03 to 1.10 times a UDP flood at 5 Mpps, and 1.22 to 1.37 times at 1.5 Mpps. The rest is the datagrams that the buffer accepts, at three allocations each.
- Below the rate of shedding, SYNs and queries cost the most, because each gets a challenge or a look-up of its port. A prefetch cut the recording of admitted queries from 16.5% of the
  worker to 2.5%, and a separate array of the flooded ports' keys that look-up from 33 to 25 ns. Queries then took 379, 354 and 369 ns, against 300, 284 and 285 for `udp_data`.
- At 1.5 Mpps, four of six runs of the two handshake floods failed, with both trackers on one core. The one report that was read had late sessions. The build before these changes failed its one run too.
- Fragments of TCP or in IPv6 take the general parser. The lab sends neither.
- 0.4 Mpps of fragments per filter delayed players by 6.3, 9.5 and 11.8 ms at the 99th percentile with the hash maps and 1.9% steal time, and by 2.4, 3.3 and 3.8 ms with the buckets
  and 0.5%. In a profile, the maps' cache misses were two thirds of the buffer's time.
