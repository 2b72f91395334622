# The CPU time of a cold load

## Problem

`flood-heavy` and `player-heavy` restart their filters cold, because they do not set `warm_restarts`. The three loads take about 8 of the filters' 54 to 66
CPU-seconds. A voter's load takes twice a filter's time.

| Part of a filter's load in `flood-heavy`, commit 767ebc28 | Seconds | Limit |
|---|---|---|
| Validating and merging 25 million entries | 0.9 | Instructions: about 215 per entry in the main loop, with three hashes |
| The address index, 50 million cells | 0.85 | 0.34: a bare loop of random writes takes 6.7 ns |
| TLS and the socket | 0.4 | AES-GCM of OpenSSL 3.0 is 0.18 |
| Zeroing memory | 0.15 to 0.7 | The host's page faults |

## Method

The machine, an AMD EPYC of family 26, ran compilers throughout, and one build's time varied by a third between runs. So two builds merged the same snapshot
at the same time on one core, which gives both the same disturbance, and each reported its thread's CPU time. That has no TLS and no listener.

## Changes

| Change | Gain by itself, before and after |
|---|---|
| The index takes a flat list of cells, and leaves full buckets to later passes that prefetch the other bucket | A filter's merge: 1.42 to 1.31 s and 2.48 to 2.44 s; the index's samples fell by 15%. In `flood-heavy`, the `index-builder` threads: 2.47 to 2.12 s, one run each. |
| A cache adds up a voter's counts per server and port while nothing reads them | The counts' part of a voter's merge: 1.5 to 0.85 s, with 180,000 evenly used ports, which is more than the cache holds. With the row above, the merge: 2.76 to 1.90 s. |
| The search for flagged slots at a stop runs in parallel, with one branch per slot | Not measured. The branch on occupancy had about a third of that search's samples. |
| With up to 7 filters, a busy filter sleeps until its handover's next send or a message, instead of polling each millisecond | The `soft-state` threads in `flood-heavy`: 2.58 to 2.39 s, one run each, while the workers took 2% more. Wake-ups were guessed to be over half of that time. |

The cache costs a voter 4 MiB. A new primary empties it at its first quota check, which by calculation takes up to 5 ms. A port's first change bypasses the cache, so
that the table of counts has grown by then.

Whole processes on one core, with 25 million sessions, a fifth IPv6, and no traffic. Seconds until the table is verified, alternating, with 0.3% steal time or less:

| Node | 767ebc28 | With these changes |
|---|---|---|
| Filter | 2.17, 2.05, 2.32 | 2.15, 2.62, 2.37 |
| Voter without an image | 4.53, 4.13, 4.60 | 3.48, 4.15, 2.95 |

**The filter's gain is within the noise**, and `flood-heavy` showed none in its rate. The voter's second column also has the change that counts no joins during a start.

## What failed

| Tried | Result |
|---|---|
| Separate loops for the slots, the digest and the index's hashes | 1.99 s instead of 1.86. Each loop rebuilds the entry, and the compiler copies it through the stack. |
| `-fno-tree-slp-vectorize`, against those copies | 1.85 s instead of 1.86 |
| Inserting every eighth entry in turn, so that neighbours do not wait for each other's stores | The loop took a quarter longer |
| Storing a cell without a branch, and prefetching 48 cells ahead in the same loop | The index took 13% longer. A prefetch probably cannot retire before its page walk ends, so memory time and compute time add up. |
| Buffering the index's writes per 2 MiB | 9.1, 8.1 and 6.1 ns per bare write with 6, 25 and 100 MB of buffers, against 6.7 without |
| Sorting them inside the still empty index | 7.4 ns |
| Other prefetch instructions | 6.6 to 6.7 ns with all four |
| Reading ahead in the background scan | 0.207 s per pass instead of 0.199: its hashes bound it |

## What stands in the way

A filter's load is 1.5 s of user time that no single part dominates, and 0.5 s in the kernel if the host has the pages at hand. Only fewer cells in the index would
change it much, and that is [a new layout](rejoin.md#cold-a-short-path-for-snapshots). If the host must supply the pages, zeroing alone took up to 2.4 s for 1.2 GB here.
