# Evidence of protection

## Problem

The status said "Players are protected" while a second uplink or a deleted policy rule bypassed every filter, and while a server
link had no mirror. It judged only the nodes' own health.

## Options

| Option | Result |
|---|---|
| Exact counters per prefix | A prefix look-up and a counter for every packet, also in the shedder. Not built. |
| Compare sets of flows, sampled by a shared hash | Immune to timing and duplicates, but it tests every packet, and Prometheus cannot compare sets. Not built. |
| Sampled counts per prefix | Chosen |

A worker parses about 5,000 packets per second and sampler, and another thread finds their prefixes. In a loop at a simulated 10 Mpps a
sampler costs 0.18 ns per packet in batches of 16, and 0.05 ns in batches of 64. A filter has two, and spends over 110 ns per packet.
`packet-rate` could not resolve that on a busy machine. Its million packets per CPU-second, as the median and range of five alternating runs:

| Case | 6a3d1eb | Samplers disabled | Samplers |
|---|---|---|---|
| 10% players | 6.6 (6.5 to 8.2) | 7.3 (7.0 to 8.0) | 7.6 (7.1 to 8.1) |
| 90% players | 5.8 (5.5 to 6.3) | 5.8 (4.9 to 6.8) | 6.2 (5.7 to 6.5) |
| Shedding | 7.3 (7.0 to 7.8) | 7.5 (7.1 to 7.6) | 6.9 (6.5 to 8.3) |
| Mirror | 9.1 (7.9 to 9.7) | 8.4 (8.1 to 8.7) | 8.0 (7.8 to 9.5) |

## What a plain comparison gets wrong

| Healthy situation | Rule |
|---|---|
| Nodes are read at different times during a burst | One side's period lies 2 s inside the other's |
| A node restarts, is removed or overflows | A packet is missing from a role only if all its nodes that were in use have a complete window. Requiring every node let one dead filter hide a bypass. |
| A mirror before the filters carries the flood | The mirror is compared with what filters receive, not with what they forward |
| Scans of unused addresses are forwarded, but reach no link | Only flows of at least 15 packets must be in the mirror |
| Two trackers tap one link | Taps count by their maximum as evidence of a bypass, and by their sum as evidence of a mirror |
| A flood leaves a quiet prefix without a sample | The limit includes five standard deviations of the sampling |
| Backups from an internal network | Private sources do not count |

The price is that a difference under about a sixth goes unreported, as does one beside a much larger flood at the same prefix.
98 readings of the status during an upgrade from 6a3d1eb and its rollback, under traffic, had no finding.
