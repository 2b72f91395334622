# Cold and warm rejoin

## Problem
A filter with 25 million sessions needed 2.4 s from its restart to `ready`, and a voter 5.7 to 7.7 s, most of that to
read its disk image. The targets are 1 s cold and 300 ms warm. The loading thread was the limit, and half of its time
went to random writes in the address index.

## Results
3 trackers and 2 filters under `seawall up` on 8 cores, 25 million IPv4 sessions, no traffic, while other work loaded the
VM. From SIGKILL to `ready`, every run.

| Design | Filter | Voter |
|---|---|---|
| Cold, one thread (from the end of a drain) | 2.4, 2.5 s | 7.7, 6.3, 5.7 s |
| Cold, address index on a second thread | 1.28, 1.53, 1.55 s | not measured |
| Warm | 0.78, 0.55, 0.28, 0.18 s | 0.56, 0.66, 0.69 s |

Warm is the default wherever a supervisor keeps the memory; cold remains for everything else. The cold target is missed.
What is left is the merge on one thread, and 0.6 to 0.8 s of TLS on each side ([peer links](peer-links.md)). The slow warm runs
spent 318 and 407 ms in the scan, the fast ones 71 and 113 ms. A voter's scan takes 430 ms, because it also rebuilds the
counts per server.

## Cold: the index on a second thread
Until the node serves, the table's writer hands index updates to a helper through a bounded queue, and applies itself
whatever does not fit. Two writers can race for one cell and lose a pair; the index already loses up to 1% by design.

## Warm: what is kept
Only the slots, the IPv6 records, the overflow counts and the address index. After each change of version the node also
stores a checkpoint: the replicated state and the digest. The next process recomputes the digest from the slots in
parallel, and with it everything else that is derived. If it matches, the table has the standing of a disk image, so the
protocol gained no new state: another node must still confirm it, and it is discarded if it is outside the chain.

The first plan had a busy flag around every write. It is not needed: a table that was killed in the middle of a batch
does not have the checkpoint's digest, and starts cold.

## Warm: where it is kept
A named file in `/dev/shm` would leak a gigabyte per node after every kill of a test or a demo, and containers limit that
directory to 64 MB. So the supervisor owns the memory: a memfd in `up` and the lab, a runtime directory under systemd.

Shared memory gets no huge pages by default, and that would have cost more than the restart gains. For 840 MiB:

| Memory | First commit | Next process maps it | Prefetched random read |
|---|---|---|---|
| Private, huge pages | 247 ms | | 9.0 ns |
| memfd | 760 ms | 312 ms | 20 to 25 ns |
| memfd with `MADV_COLLAPSE` | 185 ms | 6 ms | 10 ns |

A kernel without `MADV_COLLAPSE` therefore gets private memory and cold restarts.

## Warm: a tmpfs that fills
A write to a hole of a full tmpfs raises SIGBUS, which killed a filter in a trial with 400,000 IPv6 sessions.

| Option | Result |
|---|---|
| `fallocate` the whole file | Rejected on paper: 92 bytes per session, of which IPv4 sessions use 33 |
| A SIGBUS handler that replaces the page | Rejected on paper: it would lose a concurrent write to the same page |
| **Commit each huge page before its first use, where a failure is an error code** | Chosen. The fixed arrays are committed at the start, on up to 8 threads, and IPv6 records 2 MiB ahead. A page that the tmpfs refuses becomes private memory, and the next start is cold. |

The cost is that a cold start no longer overlaps this with the snapshot: about 0.2 s for 830 MiB.

## Under load, and the limit of a cold rejoin
3 trackers, 2 filters and the lab on 8 cores, with 25 million IPv4 sessions and 315,000 changes per second. Seconds from the
start of a killed filter to `ready`, every run, on two VMs.

| Build | Warm | Cold |
|---|---|---|
| Commit a0f182e | 0.28, 0.24, 0.21; 0.30, 0.31, 0.30 | 1.64, 1.47, 1.84; 2.72, 2.42, 2.87 |
| With the changes in [replication throughput](replication-throughput.md), a window of 4 MiB instead of 12 partitions, and the stored rule set compiled during verification | 0.22, 0.19, 0.20; 0.24, 0.26, 0.33 | 1.49, 1.52, 1.41; 1.86, 1.90, 1.97 |

The cold target of 1 s is still missed. A profile of one such start, without traffic:

| Stage | Seconds |
|---|---|
| Process start and committing 830 MiB | 0.23 |
| Four TLS handshakes in sequence, and the choice of a donor | 0.06 |
| Loading | 1.25 |
| of which the loading thread merges; copies; validates | 1.0; 0.09; 0.05 |
| beside it, the address index; TLS on both ends together | 0.45; 1.0 |

The loading thread is busy throughout. Its 40 ns per entry are spread evenly over the key's hash, the search, the slot, two digests and the
index's hash; no instruction has more than a tenth. So only several writers would reach 1 s. They would have to share overflow
chains, IPv6 records and the live stream, in the table's most delicate code, and gain nothing on a filter with one core. Not built.

## Warm: a snapshot that was not needed
In a site at 80 Mpps, one warm filter of 17 took 5.8 s instead of 1.2 s. A node polls every filter once the voters have been silent for
100 ms, and that time had run while it checked its table. A filter answered first, and its ring of 2 s no longer had the position. The
time now starts with the first poll, and a filter's refusal gives the voters 100 ms to offer their log.

## Rejected: lifting the hold after a crash
The dirty bits survive too, so a crash could count as a pause, whose hold is lifted once the node has reported them. But a
paused process later reads the packets that waited in its socket, and a killed one does not. A keepalive that reached the
dead filter before the router moved would then be seen by no node, and its session would expire early. The hold is what
covers that packet, so it stays, and a warm start drops the dirty bits. A planned restart starts no hold anyway.

## Wrong guess
The first measurement hung with a verified filter that was "not a member". That was the crash-loop rule, not the new
code: the table was 96% full and the filter had been lost twice in one hold.

## The limit on one core
In `novagrid` a filter has one core. A profile of a cold start there, with 25 million sessions, a fifth of them IPv6, no live
changes and a busy machine. Three starts took 2.3 to 2.5 s to load, and the slowest 3.0 s in all.

| Stage | Seconds | Bound by |
|---|---|---|
| Committing 1.2 GB | 0.55 | The kernel's zeroing |
| TLS and the socket | 0.45 | AES-GCM at 0.5 ns per byte |
| Validating and merging | 1.3 | Instructions: none has over 3% of the time |
| The address index, two cells per session | 1.05 | A third is page walks |

The rows are CPU time by sampling, and add up to a tenth more than that start. The index's insert has since been
inlined; the noise hid its gain. Even a free merge would leave 2 s, before the live stream takes its sixth of the core.

| Option | Result |
|---|---|
| Build the index after `ready` | Rejected: later fragments of established sessions pass by the index, so that would drop players' packets |
| Load in slot order without probing | Not built: a snapshot already arrives in that order, and the search is about a quarter of the merge's samples |
| Copy the table's and the index's memory | Rejected on paper: 1.3 GB instead of 0.52 through TLS is 1.1 s, and only a filter has a filter's index, so a packet-forwarding node would be the donor |

## Warm: the derived state of a clean stop
The scan was nine tenths of a warm start on one core. A stopping node now appends what the scan derives to its retained memory: the digest's
rings, the partitions' checksums, the counts per server and the free IPv6 records, with a checksum of the raw slots. If that does not
match, or after a crash, the scan runs as before. Damage from before the stop is left to the background scan, which continues at its
position, as if the node had not stopped. A node that has found damage stores nothing.

25 million sessions, a fifth IPv6, with a timeout of 10 h and no traffic, on a loaded machine. Seconds from the start to `ready`, every run:

| Change | Warm, one core | Warm, four cores | Cold, one core | Cold, four cores |
|---|---|---|---|---|
| Before | 1.79, 1.67, 1.66, 1.69 | | 5.04, 4.94, 5.12 | 2.45 |
| Derived state | 0.39, 0.38, 0.38 | 0.39 | | |
| Prefetch the digest's ring, and no compare-and-swap in the index with one writer | | | 4.42, 4.31, 4.32 | 2.53 |

By themselves, in one profile each, the prefetch saved 0.6 s of merging, and only because so long a timeout has a ring of 3 MB. The plain
stores saved 0.3 s of the index. Half of a warm start was then the checksum, which memory bounds. Four prefetched streams of CRC32C take 0.10 s per GiB, where XXH3 took 0.16.
The checksum and the search for flagged slots add about 0.3 s to the stop.

| Not built | Why |
|---|---|
| Start the successor first | It could only overlap the 0.15 s of rules and caches, at twice the memory, and both would share the one core |
| Add the index's cells for remotes alone after `ready` | It moves 0.45 s of 4.3, and needs a further pass over the table beside the worker |
| Prefetch the index 24 updates ahead, instead of in groups | Within the noise: 1.66, 2.42 and 2.76 s of merging against 1.77, 1.94 and 2.95 |
| Several writers | Nothing on one core. With four, the merge's 1.7 s remain of 2.5. |

## Memory in `novagrid`
The target of 1.5 GiB is missed. In MiB, with `max_sessions` of 32 million:

| Part | Filter | Tracker | Possible saving, and its price |
|---|---|---|---|
| Slots and overflow counts | 827 | 827 | 116 at a load of 70%; more misses need a second cache line |
| IPv6 records | 160 | 160 | |
| Address index | 488 | 366 | 122 and 98 with fewer spare cells; players who left are forgotten sooner |
| Caches, budgets, rule sets, logs and heaps | 428 | 591 | About 60, by smaller logs |
| Peak | 1,903 | 1,944 | |

Together these leave a tracker at 1,670 MiB, and a new layout would make every node of an upgrade start cold. Only index cells of 4 bytes reach
the target. Their fingerprint of under 20 bits would let a blind packet pass the companion proof once in 30,000 tries, so the layout stays.

## Cold: a short path for snapshots
`table_benchmark` merged a snapshot of 25 million sessions, a fifth IPv6, with its address index, in 2.7 s on one Intel core. It now takes 1.7 to 2.2 s.

| Change | Gain by itself, in one profile each |
|---|---|
| An absent key that fits into its home bucket takes a loop of its own, which reads ahead sequentially. That is nine tenths of a snapshot. | The merge: 1.3 to 0.8 s |
| The index stores into an empty cell without a second search, prefetches inside that loop, and evicts without a branch | The index: 1.35 to 1.0 s |
| Its two writers take turns by a mutex, so no store needs compare-and-swap | Not measured apart; the benchmark has one writer |

The index now takes 16 ns for each of its 50 million cells, where bare random writes take 11.

| Not built | Why |
|---|---|
| Sorting the index's updates into 256 ranges | The bare writes fall from 11 to 8.4 ns, which the sort would spend again |
| Choosing a pair's bucket by its remote address, so that one cell serves both look-ups | It would halve the index's time and save 122 MiB. But the pairs of a large NAT then have one choice of bucket, and by calculation 3% of them would be lost at `max_sessions`. A third choice costs every look-up a cache miss. |

## Warm: one collapse for many pages
`MADV_COLLAPSE` first drains the page lists of other processors, even for a page that is huge already. One call per page took 70 ms of a warm start on an otherwise idle
core, nearly all of it waiting. With one call per 64 MiB, and no more threads than allowed cores, the slower of two rejoins fell from 452 to 315 ms; one run each.

What remains on one core, in ms: 40 for the process, 70 to zero the caches, 130 for the checksum, 60 to compile the rules, 45 to hash the program for its build id,
and 40 or more for the other filters' hints.
