# Early refusal and shedding

## Problem

The [cache of flood targets](overload.md) shed only packets to exhausted budgets. A flood at all servers exhausts none, so an
overloaded worker gained nothing and lost players' packets. Ranked admission also made each refusal dearer: in its first
form a SYN took 158 ns instead of 125, and a carpet packet 198 instead of 138 (one run on a busy machine).

## The classifier's cost

`build/filter_benchmark`, 25 million sessions, idle 32-core machine, three alternating runs. Nanoseconds per packet: median
(range). The retrying case was patched into the old benchmark. The new figures include attack accounting.

| Traffic | 1fad856 | 7a1258f |
|---|---|---|
| Random UDP at 10 servers | 130 (106-140) | 116 (116-117) |
| Retrying UDP | 200 (148-236) | 173 (157-177) |
| Random UDP at all servers | 212 (169-215) | 186 (184-204) |
| SYNs | 166 (146-177) | 120 (116-120) |
| Reflection, denied by a rule | 39 (36-39) | 37 (37-38) |
| A closed port | 89 (84-97) | **111** (93-113) |
| `flood-heavy` | 102 (96-143) | 96 (82-124) |
| `player-heavy` | 80 (75-120) | 78 (63-80) |
| novagrid's mix | 95 (88-142) | **127** (98-131) |
| Shedding, 10 servers | 72 (62-84) | 72 (68-76) |
| Shedding, all servers | 190 (166-202) | 81 (70-92) |

Only the gains for SYNs and for shedding at all servers lie outside the old range. A packet to a closed port must now be
checked for a hint. novagrid's half-open flows exceed the default site budget here, so their SYNs are challenged.

The closed port's false positives in the prefilter were unprefetched cache misses; prefetching them took 107-113 ns to 56-67.
That run, three times side by side on a shared machine, was less favourable: 1fad856 took 49 ns for a closed port, 59-63 for
random UDP (now 64-82) and 87-99 for the carpet (now 102-128). So a random UDP flood costs about what it did, not less.

A filter's resident memory, with an empty table, went from 230 to 223 MiB at 1 million `max_sessions`, and from 989 to
1,256 MiB at 25 million. Most of the difference is retry records and the site-wide index.

## Early refusal

A worker caches for 4 ms that a target has refused a first attempt. The next ones are only recorded in the flow cache. The
cache comes after the rules, so verdicts and rule counters stay exact, and retries are not affected. Together with a memo of
the site's refusals per batch and more prefetching, it took SYNs from 1.26 to 0.58 of the old commit's time, and the carpet
from 1.44 to 0.83, in one noisy pair of runs each. The parts were not measured apart.

It applies only above 250,000 misses per second and worker. Below that, first attempts still look up their address.

## The first shedder

| Step | Why |
|---|---|
| Classify a sixteenth of the misses, by a count per port and per address | It works for any flood, and spares quiet services |
| Take the sixteenth of all packets, not of the misses | A worker that players alone overloaded shed most joins |
| Bound admitted flows too | One flooding 5-tuple has an entry, so all of its packets escaped |
| 1/128 above a backlog of 10 ms | The selected packets still took about a tenth of the time |
| Only sessions above 20 ms | Selecting costs 10 to 12 ns itself |

With the first three steps one core took about 11.5 of 12.3 Mpps. With the fourth, `ten-servers` at half scale still lost
370,000 packets of players in 8 s; with the fifth none, in one run on a machine with other load.

With two full scenarios at once, so that all 32 hardware threads were busy, every one failed in three runs of three:

| Scenario | Players' packets lost, of about 10 million | Joins elsewhere |
|---|---|---|
| `ten-servers` | 11,000 to 713,000 | 2 to 66% |
| `all-servers` | 268,000 to 509,000 | under 1% |
| `one-tuple` | 17,000 to 192,000 | 82 to 94% |
| `half-core` | 2.1 to 2.5 million | 50 to 73% |

The lost joins show that the workers were at the last level, and they still took about 83 ns per packet where the load allows
82. What remains there is the kernel (24 ns in a quieter run), parsing (13), the session look-up (11) and the worker's loops.
Shedding cannot remove those. The bare loop was not measured on that machine. The last level trades joins and hinted flows
for sessions, which a full queue would lose alike.

## The second shedder

At 20.4 Mpps the first one lost no player, but it lived at its last level and shed the joins of quiet servers: 84% of them in
`all-servers`. Its 2,048 hashed counters could not tell 200 quiet servers from 44,800 flooded ones at any level. And a shed
packet left no record, so a flooded service's clients had only the flood's chance.

`LoadShedder` runs before the parser, and its survivors are collected into full batches. Nanoseconds per packet in
`filter_benchmark`, each step beside the first shedder on a busy machine. Compare only within a cell.

| Step | Ten servers | All servers | What it was for |
|---|---|---|---|
| Exact counters per service, and a record in the attempt sketch | 60; 65 | 66; 93 | Fairness. The look-up of the service and the counter took 21 ns at all servers. |
| A cache of flooded targets, with one packet in 16 counted | 48; 51 | 44; 61 | Those 21 ns became 10 |
| Keys as two words; the sketch and the prefilter in one cache line | 51; 44 | 56; 71 | One cache miss less, and six times the prefilter's cells |

So a shed packet costs about what it did, and more in a wide flood. The gain is what that price now includes.

| Decision | Why |
|---|---|
| Sessions' packets cancel misses | In `all-servers` the busiest server gets more joins than a flooded IPv6 service gets attack packets. Rates alone cannot separate them. |
| Limits are rates, not shares of the packets | With sockets the kernel takes most of the time. A worker that stalled at 30,000 packets per second shed 60% of its misses and saved nothing. |
| Services with an `allow` rule have their own class | Beside a reflection at 22,500 servers, the fair part is about one packet per second. The lab lost 811 rule probes in 6 s; now none. |
| A new flow stays in the prefilter for 1 to 2 s, not 15 | The spoofed flows that the budgets admit had filled it |
| Closed ports use a second, 128 KiB prefilter of hints | They had paid for the same false positives |
| The counters' clock stops at the last level | Otherwise they decay, the flood looks quiet, and the worker falls back to that level: 15% of the joins elsewhere in one run, against 91 to 100% in four |
| Shedding starts at 85% utilization | [Rejected before](fixed-cost.md#not-done), because it cost the joins at attacked servers. With records it costs them one attempt. |
| A challenge answer enters the prefilter | A TCP client had to survive in the sketch twice. In `flood-heavy` at 11.9 Mpps only 200 of 230 did, which failed P4. |
| A socket is half full only when `SO_MEMINFO` says three quarters | It overstates by up to a quarter, so the last level began at 27 ms. `ten-servers` at 24.5 Mpps then lost 252 joins elsewhere. |

### What failed

- **No level for sessions only.** The guess was that the new stage is cheap enough without it. On an idle machine
  `ten-servers` lost 68,517 established packets, `all-servers` 835,729 and `full-attack` 12 million. A core's speed swings by
  more than any margin, so the level is back, at 40 ms instead of 20.
- **Shedding is not always faster.** A kept packet pays for both stages. Mpps of a saturated worker without and with shedding,
  medians of three: `flood-heavy`'s mix in IPv4 7.8 and 10.8; with a fifth IPv6, whose reflection is thin enough to be quiet, 7.3 and
  7.7; novagrid's mix 6.2 and 6.0; 60% players 5.7 and 4.4. Because of the last, the lower levels now need half of the packets to be misses.
- Recording in the flow cache: it holds 8 million attempts, so by calculation 7% of a 20 Mpps flood. The sketch keeps about 80%
  for half a second.
- Recording only a share of the flows at the higher levels. It saved nothing once the prefilter needed the same line.
- Median ns per packet of a saturated, shedding worker, of 21 alternating runs: 64 as built, 70 with reads of 1,024 datagrams
  instead of 2,048, 64 with `prefetchnta` and 63 with `prefetcht1`.
- Descending the source map level by level for a whole batch: about 1 ns of 110, within the noise.

### Results

On 0f8af25 all four scenarios pass at 20.4 Mpps, three runs each with fresh seeds. At the files' own 24.5 Mpps there is one run each of
c795d72: `one-tuple` passed; `ten-servers` and `all-servers` lost no established packet, but kept only 98.8% and 97.9% of the joins
elsewhere. The bare loop took 10.8, 14.0 and 16.1 Mpps on one core, and on another such machine 29 and 32 on two, of which 20.4 is only 65 to 70%.

Attack accounting took 0.3 to 0.6 ns per packet on 9f904e1, or 0.3 to 1.6% of the classifier's time. On 0f8af25, on a saturated machine, it was
0.4 to 1.8%.

### The limit

| Share of a shedding worker, `ten-servers` at 10.4 Mpps and 0.70 cores | |
|---|---|
| Kernel | 35% |
| Session look-up, mostly page walks | 20% |
| Keys and target hashes | 13% |
| Retry records and admitted flows | 14% |
| Counters and the cache of targets | 6% |
| Classifying and forwarding the rest, and the worker's loops | 12% |

The first three rows are the bare loop's work too.

## Quiet addresses at the last level

The last level shed the joins of unflooded servers too. Selecting by service there had [failed](#what-failed), so it now counts
misses by a hash of the destination address, which needs no look-up. Tests: `LoadShedder.LastLevelAdmitsAJoinAtAnUnfloodedServer` and
`OverloadTest.LastLevelAdmitsJoinsBesideAWideFloodAndBoundsItsWork`.

| Step | Why |
|---|---|
| One byte per address, updated for every miss | It took 4 to 12 ns more in a flood at all servers, in runs so short that most counters were cold |
| A bit for flooded addresses, which are then not counted | A flood reads 32 KiB and writes nothing |
| A flooded count decays to the quiet limit, not below it | Otherwise every flooded address passed one packet in the same millisecond |
| Candidates are collected without a branch | In novagrid's mix the branch version took 9 to 24 ns more than sessions only |

Nanoseconds per packet of `filter_benchmark`'s overloaded cases, patched to the last level; medians of three alternating runs on a
busy machine, whose runs differ by up to 10 ns. The new build ran ten times as many batches. The full-size scenarios were not run.

| Level | Ten servers | All servers | SYNs | Reflection | novagrid |
|---|---|---|---|---|---|
| Sessions only | 21.9 | 17.5 | 22.5 | 10.2 | 37.7 |
| With quiet addresses | 24.6 | 24.4 | 22.7 | 11.3 | 39.1 |

A worker at its limit therefore overflows its queue slightly earlier.

In `full-attack`, a reflection at 22,500 servers made all of them count as flooded, so that level shed the last packet of their handshakes. After two
retransmissions the tracker had evicted the SYN-ACK, and the session was [late](where-the-time-goes.md). Packets from low ports and later TCP segments now have counters
of their own, in separate ranges, because one hash over address and kind would let neighbouring addresses collide. Counting took 12% of a core at that level, 70% of it
in one load, so it is now prefetched and has no branch on the count. Tests: `LastLevelAdmitsJoinsAtTheTargetsOfAWideReflection` and `LastLevelCompletesAHandshakeDuringASynFlood`.

Together the two changes cost what the old code did. Medians of ten alternating runs as above, on a machine whose runs differ by a factor of two:

| Counters | Ten servers | All servers | Reflection | novagrid |
|---|---|---|---|---|
| By address | 43 | 59 | 23 | 66 |
| By address and kind | 44 | 55 | 23 | 64 |

## Not built, or wrong

- A bitmap of occupied buckets would spare the look-up its page walk, but only in a nearly empty table, such as the scenarios' own.
- Profiles showed stalls after the stores of branch-free partitions, which suggested that a store with an unknown address
  blocks later loads. It does not: computing the flags in a pass of their own took 1.4 ns per item instead of 0.8.
