# Stalls in a filter's worker

## Problem

A worker computes for about 83 ns per packet in `flood-heavy` and 110 ns in `player-heavy`, beside 60 and 120 ns in the kernel. No function has more than a seventh of that.

## Method

An AMD EPYC of family 26, whose other cores compiled throughout. A copy of each scenario has two filters, two thirds of the load, and 3 million sessions in a table of
full capacity. One filter runs the old build and the other the new one, and `perf` samples both workers in the same 6 s. Their cores still differ by up to 10%, which the
kernel's time shows. For smaller differences, the variants were separate functions of one build, and each batch chose one at random. Steal time was 0.1 to 1.4%.

## What each change gained

Nanoseconds per packet of the whole mix, in the functions that the change affects. Each pair of figures is one run.

| Change | Mix | Before; after | Kernel before; after |
|---|---|---|---|
| A plain IPv4 SYN is parsed and rewritten in registers, with a constant family and protocol | Flood | 4.2; 2.2, and 4.2; 2.5 | 61; 59, and 57; 52 |
| The forwarded and challenged indexes are listed eight at a time | Flood | 2.6; 1.7 in both | The same |
| 1,024 keys pass the key filter before their buckets are read, not 256; and a bitmap of 512 bytes stands for the 16 KiB of low-port counts | Flood | 13.4; 11.0 | 57; 52 |
| The key filter's loops carry pointers, not probes | Flood, variants | 6.6; 5.8 | |
| That bitmap; and a session enters the session cache only if it is sampled twice in a row | Players | 15.5; 12.6 | 122; 118 |
| The session cache prefetches 128 keys ahead, not 32 | Players | 10.1; 6.0 | 128; 117 |
| The entry prefilter is prefetched after the decisions, and only for admitted flows | Players; flood | 11.1; 8.6, and 3.6; 2.7 | 122; 118, and 57; 52 |
| Sampled joins are looked up every 10 ms, not in every batch | Players | 2.2; 0.6 | 122; 118 |
| Both cache lines of a server's totals are prefetched: they have 40 bytes | `full-attack`'s | 2.8; 1.1, and 2.8; 1.3 | 57; 56, and 51; 53 |
| Three more slots are prefetched for a displaced budget | The same, in a filter that ran the ramp, and in a restarted one | 1.8; 0.8, and 0.6; 0.2. The new loop costs about 0.3. | The same |

The two changes of a row were not measured apart. The session cache had inserted one uncached look-up in eight, so keepalives filled it and then evicted players, each of whom
missed eight times and evicted another. Test: `SessionCache.KeepalivesDisplaceNoActivePlayer`.

All but the pointers, the prefetch distance and the last two rows together, in user space: 82.5 and 67.4 ns in the flood, and 110.1 and 97.7 ns for players. The new build had the faster core in
both runs, by 9% and 3%, so the gains are about 9 ns each.

## What failed

| Idea | Result |
|---|---|
| Prefetching the key filter or the session cache while the next 32 packets are parsed | A model had promised 8 ns instead of 14 for a prefetch and 80 instructions. In the worker, parsing and look-up took 23.3 ns instead of 21.4 in the flood, and 24.4 instead of 22.7 for players. The 40 instructions of a hash between two prefetches let only about five page walks overlap. |
| Prefetching the flow cache in groups of 1, 16 or 32 packets, not 128 | Variants: 14.8, 13.8 and 13.0 against 12.8 ns |
| Loading the key filter's cells without a prefetch; with one 64 keys ahead | Variants: 9.4; 6.2 against 5.8 ns |
| Prefetching the datagrams eight ahead; all before the parser | Variants: 9.0; 9.5 against 8.3 ns |
| Splitting the families without a branch before the parser | Variants: 11.0 against 8.3 ns |
| The parser with AVX2, BMI2 and MOVBE | Variants: 9.3 against 8.3 ns in the flood, and 11.0 in both for players |
| That the host disables speculative store bypass, which would serialize every loop that compacts a list | A model took 1.4 ns per item with compaction, and 1.2 without |

Link-time optimization was not tried: the loops that every packet runs are already flattened.

## The limit

| Part of a flood's packet | ns | Bound by |
|---|---|---|
| Prefetches of buckets; of the flow cache; of the key filter | 4; 5; 2.5 | Page walks: about 30, 10 and 4 ns each, with nothing between the prefetches |
| Parsing and hashing | 10 | 90 instructions |
| Refusals and attempt records, beyond the prefetch | 9 | 130 instructions per refused packet |
| Header screen | 6 | 55 instructions per miss |
| Challenges | 6 | SipHash, for two thirds |
| Admission of the packets that renew refusals, and of joins | 6 | Cache misses |

A core runs about 12 independent instructions per nanosecond here. In `player-heavy`, admission takes about 20 ns per packet for 6% of the packets: below 250,000 misses per second,
each first attempt looks up its address, at three page walks.
