# Ranked admission

## Problem

With the default rules, one host at 3,000 packets per second stopped every UDP join at all ports of an address, slow
retries earned nothing, and carpet bombing passed in full. The [first admission](admission.md) had four strict priorities per
address, no limit per source and none for the site.

## Result

`build/admission_benchmark`: one of 16 filters in simulated time, all ports open, 2,400 clients with four attempts 0.5 to 8 s
apart. The same source was linked against commit 1fad856. One run each; sampling error is about one point.

| Flood | Joins, 1fad856 | Joins now |
|---|---|---|
| 1 real source at 3 kpps; 1, 1,000 or 100,000 at 1 Mpps | 0% | 100% |
| 10,000 real sources, 2 kpps | 34% | 99.8% |
| Retrying at another port, 1 Mpps | 0.3% | 100% |
| Random sources, 1 Mpps | 47% | 100% |
| Random SYNs, 1 Mpps; retrying SYNs, 200 kpps | 100% | 100% |
| **Retrying SYNs, 1 Mpps** | **100%** | **86%** |
| Retrying, 1 Mpps; client known to the server | 48% | 100% |
| Retrying, 200 kpps; client known to the site | 0.8% | 98% |
| Retrying, 5 kpps; unknown client | 33% | 74% |
| Retrying, 20 kpps; unknown client | 9% | 23% |
| Retrying, 200 kpps; unknown client | 1.2% | 0.5% |
| Queries, 50 kpps | 14% | 100% |
| Carpet, 10 Mpps (forwarded: 10 Mpps, now 0.5) | 100% | 100% |
| Carpet, 80 Mpps (forwarded: 46 Mpps, now 0.5) | 98% | 96% |

The bold row is the price of the challenge budget: 1fad856 reflected every SYN at its spoofed source. The first default,
100,000 challenges per second, gave 46% there, and 93% in `join-under-retrying-attack`: first attempts keep a sixteenth, so
its 102,500 retries per second did not fit. Because that scenario requires 99% of TCP joins, the default rose to 125,000, which
gave 55% in the bold row, and then to 250,000. It is now 1,000,000, which gives 100%. The lower figures protected nobody: a flood at
eight services already got the site's 2,000,000, so a service's budget only has to leave the others some.

## Decisions

**Budgets live in a keyed table, not in an array by service index.** 2^19 addresses with up to 1,024 services have no dense
numbering that fits, and inserting a service would renumber its neighbours. A bucket that has refilled needs no state, and
the site's budget bounds the others, so 524,288 slots suffice. They take 32 MiB, half of the old array.

**One limiter orders by rank and then by weight,** for services within the site and for ports within a service. Hashing a
wildcard's ports to 16 budgets would put one port in 16 into the flooded budget, so it cannot reach 99.9%. Weights alone gave
86% at the other port (96 joins per second, 1 Mpps), because the flood's known addresses outranked the clients and the
reserves were too small. A quarter of the budget for the quiet ports gave 100%.

**Joins cancel attempts.** With "fewest attempts first", a thinly spread flood made the players' own service the heaviest.

| Signal of popularity | `random-ports-wildcard` | `retrying-carpet` |
|---|---|---|
| None | about 10% | 14% |
| Sampled packets of sessions | 49% | 23% |
| Admitted flows that are sessions 0.5 s later | 100% | 100% |

Packets of sessions are too few at an empty or idle server, and sampling them costs time on the players' path. Strict weights
could also starve a server of the first join that earns its credit, so one flow in 16 of weight 2 competes as weight 1.

**An invalid packet starts no flow.** At first it got four more packets, for handshakes that a profile does not describe.
With a cookie profile's budget, 7.9% of a 40 kpps reflection then passed; now 1.6%.

**A weak session with the server gives rank 2 without a retry.** Otherwise a NAT rebinding costs 250 ms. Whoever forges weak
sessions can imitate retries too.

**The oldest provisional flow is evicted first.** Preferring flows with a second packet let two-packet floods evict fresh
SYNs: 0.25% of the joins in `provisional-eviction` failed, now none.

**Buckets start full.** Emptying them whenever a filter's health rose dropped handshakes without an attack. No choice of
burst keeps the old bound when filters return one by one, so the bound now allows one share per returning filter.

**The budget without a quorum has its own bucket.** In the shared one, the debt of a low normal rate outlasted the switch by
up to 0.9 s.

**The site-wide index shares the pair index's table,** with 2.5 cells per session instead of 1.5. Choosing the bucket by the
remote alone would save a cache miss, but one CGNAT address would overflow it. That was not built.

## Wrong guesses and defects

- The simulation first gave 63% at 5 kpps, against the model's 74%. Its flood alternated first attempts and retries, which
  spaced the retries more evenly than the clients', and evenly spaced packets win more tokens.
- The list of pending charges had five elements. The quiet ports' share made six, and filters crashed. Unit tests passed in
  most runs, because the overrun hit a lease that depends on addresses. The list now has an assertion.
- With two filters, 100% of unknown clients with ten attempts join a flood that retries once. From their sixth attempt they
  are above their allowance, and alone in rank 5's reserve. A flood with ten attempts per flow leaves them 25%.
- Four filters with the default `max_sessions` remember 3.3 s of a 10 Mpps carpet, and 75% of UDP clients join. Giving every
  filter 32 million records would cost small sites 200 MB each, so the size followed `max_sessions`. The next section replaces that.

## Retry records for carpet bombing

A flow cache that followed `max_sessions` was too small by default, and at 32 million sessions it took 333 MB, which put `novagrid`
above its 2 GiB.

| Option | Result |
|---|---|
| A floor of 128 MiB, with 3 entries and 10 attempts per line | By Erlang's formula 98% of joins at 10 Mpps and 4 filters, but 85% at 80 Mpps and 16 |
| Records of 16 bits | Twice the records, but 0.2% of a random flood would rank as retries: twice a service's budget at 1 Mpps |
| A stable sample of the flows | It admits exactly the sampled share. Three independent chances need only 63% each for 95%. |
| One byte per flow, always overwritten, without a time | Chosen |

The false matches that a budget can absorb are its rate divided by the flood's. For a service that is 0.1% at 1 Mpps; for the site
it is 0.6% at 80 Mpps, so 8 bits suffice. A match only goes first within rank 4, so it takes nothing from a real retry, and it
needs no minimum age.

| `admission_benchmark` | Before | With 64 MiB and 48 MiB of bytes |
|---|---|---|
| 10 Mpps, 4 filters | 75% (in the lab) | 99.8% |
| 80 Mpps, 16 filters | 96%, with 248 MiB | 96.7% |

The mix of `novagrid` had become slower mostly in the refusal cache: each packet of its carpet read a random entry of 73 KB, and
missed the processor's cache. One tag byte per entry took a third off that stage. Three alternating runs then gave 66, 65 and 107 ns against
70, 63 and 92 for 1fad856, and carpet bombing 96, 93 and 112 against 110, 97 and 118. On 0f8af25, 45 minutes later, both were slower than
1fad856 in every pair. The load average was about 100 both times, and whether the code or the machine made that difference is not known.
The benchmark's carpet of 80 Mpps gave 95.8% of joins on that commit.

## A2S queries

python-a2s sends a query once and waits, and GameDig did no better: under 30 kpps of retrying queries, 0 of 40 GameDig 5.3.4
queries for info, players and rules succeeded. With the filter's challenge all 40 did, each after one challenge from the
filter and one from a simulated server. The filter forwards the query with its own cookie, so this relies on a server
answering an invalid challenge with a new one, as <https://github.com/alliedmodders/blaster/issues/4> describes. No real
server was available. A cache was not built: replies bypass the filters.

The mirror shows the challenge as the server's packet. Trackers took it for half of an exchange, so 100 of 100 blind flows got
weak sessions at a silent server. They now ignore it.

## Before and after

`docs/admission-results.md` describes the scenarios and the machine. The figure is the share of joins unless the row names another. The rows of
`carpet-bombing` are from dcdf16d instead of 0f8af25.

| Scenario | Commit 1fad856 | Commit 0f8af25 |
|---|---|---|
| `one-source` | 0% | 100% |
| `one-source-fast` | 0% | 100% |
| `thousand-sources` | 0% | 100% |
| `thousand-sources-pulsed` | 91% | 100% |
| `thousand-sources-tcp` | 3% | 100% |
| `hundred-thousand-sources` | 0.2% | 100% |
| `other-port` | 0% | 100% |
| `other-port-wildcard` | 0% | 100% |
| `random-sources` | 53% | 100% |
| `random-syn` | 100% | 100% |
| `retrying-syn` | 100% | 100% |
| `query-flood` | 16% | 100% |
| `known-to-server` | 49% | 100% |
| `known-to-site-100k` | 2% | 100% |
| `known-to-site-200k` | 2% | 100% |
| `unknown-5k` | 34% | 76% |
| `unknown-20k` | 10% | 27% |
| `random-ports-wildcard` | 75% | 100% |
| `random-ports-wildcard-20k` | Not run | 73% |
| `own-flows`: the server's TCP connections within 3 s, under 1 Mpps at random ports | 0.1% | 100% |
| `own-flows`: its DNS requests, with one attempt and a round trip of 20 ms | 0% | 100% |
| `own-flows-wildcard`: the DNS requests of an unlisted server | 0.3% | 100% |
| `own-flows-no-attack`: both kinds, from any port | 52% | 100% |
| `full-weak-quota`: packets of 100 players without a session, while every filter is drained | 56% | 100% |
| `full-weak-quota`: their longest gap | 3,134 ms | 0 ms |
| `full-table`: TCP joins elsewhere, while handshakes at 200 servers fill the table | 53% | 99.9% |
| `full-site-weak-quota`: UDP joins elsewhere, while they fill the site's weak quota | 25% | 100% |
| `bulk-session`: packets of one session at 500 Mbit/s, with 16 filters | 12% | 100% |
| `carpet-bombing`: Attack packets per second that reach the servers | All; the lab then reached only 8.8 million | 493,000 |
| `carpet-bombing`: UDP joins | 100% | 98.8% |
| `carpet-bombing`: TCP joins | 100% | 99.8% |
| `carpet-bombing`: Sessions that came later than 250 ms after their handshake | 38 | 0 |

### The cost

Times are from `build/filter_benchmark`, with 25 million sessions. The two builds ran alternately on one core of a busy machine, so
compare the figures in pairs. The retrying flood was added to the released benchmark for this. Memory is the peak resident size of a
filter with 100 sessions.

| Figure | Commit 1fad856 | Commit 0f8af25 |
|---|---|---|
| Random UDP flood, ns per packet | 72, 97, 118 | 73, 102, 109 |
| Random SYN flood | 98, 136, 146 | 68, 108, 102 |
| Retrying UDP flood | 101, 170, 162 | 92, 129, 129 |
| Carpet bombing | 105, 133, 151 | 144, 167, 173 |
| The mix of `novagrid` | 68, 105, 107 | 103, 121, 115 |
| Memory at `max_sessions` of 1 million (commit 05af49b) | 238 MB | 299 MB |
| The same at 32 million | 1.27 GB | 1.45 GB |

The times leave out sending. Commit 1fad856 forwards far more of a carpet, because it has no budget for the site.
