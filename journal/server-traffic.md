# Each server's traffic over time

## Problem

A customer could see no graph: metrics cover the site and the ten largest attacks, and an event had only totals. The series must cover 45,000 servers,
90 of them at one address, cost the packet path at most 2%, survive the loss of a node, and never reach a server's next owner.

## Counting

| Option | Result |
|---|---|
| Exact counters per server in each worker | Not built. An established packet never looks up its service, so it would add that look-up and a cache miss to the cheapest verdict, for a budget of under 1 ns. |
| The samples of the protection evidence | Not built. They have no port, length or reason, and a flood takes their quota. |
| A third stratum in the attack sampler | Chosen. That sampler already inspects 200,000 verdicts per second and discarded those of sessions. |

`accounting_ns` of `filter_benchmark` at a simulated 10 Mpps and 2M sessions, three alternating runs on a busy machine:

| Traffic | Without the stratum | With it | Classification |
|---|---|---|---|
| Players | 0.11, 0.11, 0.11 | 0.37, 0.38, 0.37 | 53 to 62 ns |
| `player_heavy` | 0.27, 0.26, 0.26 | 0.53, 0.52, 0.54 | 69 to 79 ns |
| `flood_heavy` | 0.31, 0.32, 0.31 | 0.47, 0.46, 0.46 | 69 to 75 ns |

A first measurement gave 0.65 ns more instead of 0.26. The benchmark's 2,500 batches are 64 ms of traffic, all within the first interval, in which the gaps
still double from 1. The table is from 60,000 batches. A worker pays that higher cost for 100 ms when its traffic jumps from nothing.

The error is that of the sample count: `traffic_benchmark` predicts 10% for 97 samples and measures 11 to 12%, and 0.5% for the busiest server.

## Storage

| Option | Why not |
|---|---|
| The replicated log | 45,000 rows every 5 s would compete with sessions, and recording would need a quorum |
| One collector whose results the other voters copy, as for events | It needs an election and a protocol for catching up on gigabytes |
| Prometheus labels per server | 45,000 servers times 16 filters times the reasons, and the console would depend on another server |
| A ring file per server | 45,000 random writes every 5 s |

Instead every voter fetches every filter's slice and writes one file per step. No voter talks to another: a query asks all and keeps, per point, the copy with the most
filters' reports. A file lists its filters, so fetching a slice again after a restart adds nothing. The price is three fetches instead of one, 134 ms per voter every
5 s with 16 filters, and that a voter never regains a period older than the filters' 3 minutes.

A file has 256 shards by key, so one server's point reads 4 KB of 804 KB. A day takes 16 ms.

## Ownership

The key of a series is a keyed hash of the tenant and the name, computed at the filter when the packet is counted. So nothing has to be deleted when a server
changes hands, and a rollback or a late slice cannot expose anything. An attack event records its tenant, and ends when that changes. A reading that spans two rule sets
counts a sample for a server only if both name the same owner. With 100 edits per second every reading spans two, so discarding such readings would have recorded nothing.

An attack's own series is part of its event, 120 points at most, because the event outlives the 5 s steps and is already replicated. Lists omit it.
