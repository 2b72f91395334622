# The filter's packet path

## Problem

The targets are 8 and 5 Mpps per core for `flood-heavy` and `player-heavy`, and 75% of the roofline. A worker did 3.0 and 2.9.
It now does about 5.7 and 5.8, and 6 to 7 on novagrid's mix. The flood target is missed; [the limit](#the-limit) shows why.

## Measuring on a noisy machine

The VM has no hardware counters, and one case gives 6 or 10 Mpps within a second, probably as the core's other hyperthread
is busy or idle. So changes were judged by Callgrind's instructions per packet (`SEAWALL_SESSIONS=200000
build/filter_benchmark`), and timed in alternating runs. Compare only the two figures of one row.

## What a cache miss costs

Nanoseconds per random access, with prefetches in batches of 64 and then loads. The loop itself takes 3.7.

| Instructions per access | Prefetches in a row | 16 KiB | 2 MiB | 64 MiB | 700 MiB |
|---|---|---|---|---|---|
| None | 64 | 3.7 | 5.1 | 8.8 | 12.8 |
| None | 256 | 3.3 | 4.5 | 6.3 | 10.7 |
| 100 | 64 | 13.6 | 13.5 | 16.7 | 22.1 |
| 100 | 8 | 13.2 | 13.8 | 18.8 | 29.2 |
| 100 | 1 | 12.7 | 14.1 | 23.3 | 42.5 |
| 200 | 1 | 23.7 | 23.9 | 38.7 | 70.5 |

A prefetch does not hide behind other work: it seems to retire only after its page walk, so walks overlap only if their
prefetches are adjacent. The old pipeline prefetched inside its hashing and classifying loops, which is the worst row. Every
stage now computes its addresses, prefetches them in a loop of its own, and then uses them.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| Session look-up in branch-free passes, with a bare prefetch loop | ns per look-up; per IPv6 player | 40; 167 | 33; 114 |
| That, and a bitmap of empty blocks before the IPv4 source map, looked up in steps | ns per reflected; UDP flood packet | 152; 217 | 100; 149 |
| Batches of 256, not 64, with a bare prefetch loop in admission | Mpps, `flood-heavy` | 4.2 | 4.4 |
| One hash for the table and the flow cache, made in the parsing loop | Instructions, `flood-heavy` | 812 | 735 |
| A parsing loop per family and protocol; vector searches of the flow cache and the services | The same | 735 | 644 |
| The last three together | Mpps, `flood-heavy` | 4.3 | 5.1 |
| A block bitmap for IPv6 too, and prefetched servers | Mpps, novagrid's mix | 6.2 | 6.6 |
| Those, the low port index, and no first-sight address look-up in an extreme flood | The same | 6.2 | 7.3 |
| Reusing the previous packet's prefix and rule verdict; counters summed per batch | Instructions, novagrid's mix | 567 | 525 |

The changes within a row were not measured apart. For the sockets, see [batching datagrams](datagram-batching.md). Without
sockets, run side by side, in nanoseconds per packet:

| | Look-up alone | Player, IPv4 | IPv6 | Reflection | UDP flood | Challenged SYN | `flood-heavy` |
|---|---|---|---|---|---|---|---|
| Commit a0f182e | 29 | 72 | 138 | 141 | 191 | 215 | 207 |
| Now | 31 | 64 | 72 | 43 | 102 | 103 | 107 |

## Skipping the table

Half of novagrid's attack is reflection, and a deny rule may drop a packet only after the table has no session for it.
Reflectors answer from ports below 1024, which players hardly use. So the table counts its entries with such a remote port,
by remote address, in 16 KiB, and a zero count answers the look-up. The gain is lost, and nothing else, if thousands of
addresses have such sessions, or for a reflector on a higher port such as 11211. The benchmark's other floods came from port
1000 and would have gained falsely, so they now use 2048. The roofline uses the same look-up and gains too.

A filter over all keys was not built then: at 32 MiB or more it is itself a page walk, and a false negative would drop a player.
It [came later](look-up-caches.md#floods-the-key-filter).

## Wrong guesses

- That only cache misses count. A flood packet ran 1,200 instructions at first, at about 4 per nanosecond.
- That a parser without a branch on TCP against UDP is faster. Grouping the batch makes the branch predictable for less.
- That a bitmap before the source map is useless, as one noisy measurement had said. It pays once the few addresses that pass
  it are looked up in steps of their own. A bare prefetch loop for the bitmap itself gave nothing: 7.1 Mpps without, 6.2 with.
- That `prefetchnta` would keep the small tables in the L2 cache: 5.84 Mpps without, 5.76 and 5.86 with.
- That AVX2 and BMI2 would be worth a second code path. `-march=x86-64-v3` took 644 instructions to 635.
- That source code without a branch has none. GCC turned a partition back into a branch, with 0.39 mispredictions per
  packet, hence `to_opaque_count`. It also copies a fresh address with one 16-byte load, which stalls on the two stores.
- That a table of 64 to 512 KiB stays cached. Each batch streams more than that through the L2 cache, and an unprefetched
  read of the rate meter's tags was 7% of a `player-heavy` worker.
- That `capture --address` could afford to parse each packet again. It cost 20 ns per packet.

## The limit

The workers of 16 filters under 80 Mpps of novagrid's mix, before the last row of changes:

| Part | Share | Bound by |
|---|---|---|
| Session look-up | 17% | Two thirds of it is the bare prefetch loop: page walks |
| Admission | 14% | Instructions, and the flow cache's line |
| Rule screening and verdicts | 15% | Instructions, and the source bitmap |
| Grouping and parsing | 14% | Instructions |
| Address checks, counters and the worker's loops | 8% | Instructions |
| The kernel's copy of received datagrams | 13% | Memory |
| The rest, mostly kernel | 19% | Spread over many functions |

No part dominates. The roofline spends about 70 ns on a `flood-heavy` packet, so 75% of it leaves 23 ns for validation,
rules, budgets, the flow cache and a challenge to every fifth packet. The flow cache's miss and the challenges' SipHash and
sending alone take about that, and the logic has 617 instructions. Half as many would need a second, vectorized
implementation of every stage, on data that arrives one header at a time. It was not attempted.
