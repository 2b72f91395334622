# A lab that does not flatter the product

## Problem

An outside check showed two kinds of false comfort in the lab of commit 1fad856. It reported that 98% of clients joined
under a flood that imitated them, where arithmetic allows 31%. And it printed "0 dropped, 100% delivered" while a cut-off
filter dropped a third of the players' packets.

## Where a client's packet goes in a batch

A token bucket refills between the lab's batches, and the first packets of the next batch take the tokens. The lab sent
joins first.

| Option | Result |
|---|---|
| Send joins last | Rejected on paper: they would never get a token, which is as wrong |
| Send each at a random time between bursts | Rejected on paper. At 1 Mpps and 16 filters a filter gets a burst every 3 ms and a token every 16 ms, so a client would find one 10% of the time instead of 0.1%. |
| Shuffle runs of 32 attack packets | Rejected on paper: a run of another phase is a gap, and a client in the first gap always wins |
| Shuffle the slow floods packet by packet; hold a client's packet for its filter's next burst, and swap it into a random slot | Chosen. It costs three copies of 128 bytes per client packet, and no system call. |

| Against the same product, 1fad856 | Old lab | New lab | Arithmetic |
|---|---|---|---|
| Flood of two-packet flows at 50 times the budget | 98% | 36%; 26% without the 1.5 s before the flood | at most 31% |
| One attempt at 200 times the budget | 35 to 47% | 0 of 179 | 0.5% |

A second bias was at the end of a run: a success is known after one retry, a failure only after the last. Joins are now
counted in the order in which they began, up to the oldest one that still runs. That can leave very few, so every admission
scenario also requires 100 counted joins.

Two surprises:

- With ranked admission, the two-packet flood let 99.9% of ten-attempt clients in. From its sixth attempt a client is above
  its allowance, and the worst rank's sixteenth was uncontested. The flood now makes ten attempts too: 25 to 32% join.
  Four-attempt clients never get there: 76% and 26% join two-packet floods of 5 and 20 kpps, and 78% and 24% exact imitations.
- That flood then produced a P7 violation. One random source was a player's address, which ranks first and is adopted as a
  weak session, as documented. The check now recognizes players' addresses.

## Excuses

The old checker had one predicate, "some fault may have stopped the log", and any link or tracker fault made it true for the
whole cluster. It now derives from the injected faults which nodes run and which links work, and from that who must hold a
session. The search runs only for a packet that a filter lost while it was not `ready`.

| On 1fad856 | The new checker finds |
|---|---|
| `hidden-loss` | No violation, and 13,162 packets under the second accepted limit: 66.7% delivered, 2,090 disconnected |
| `restart-beside-survivors` | 466 P3 and 262 P6 violations: a filter in use has no rules |
| `stale-filter` | 1,660 lost probes of sessions, and 306 P3 violations |
| `filter-chain` | 1,218 lost probes |
| `old-disks-beside-paused-survivors` | 2,642 lost packets and probes, and 234 P3 violations |
| `filters-cut-off` | No violation, because no probe of a new session ever passes. The scenario bounds the trackers' session count instead. |
| `primary-failure` | 5,094 ms for a join that was mirrored only to live trackers. Joins that never got a session had been left out of the histogram. |

A paused filter that resumes without a quorum showed nothing at 2,000 sessions, so that scenario was not kept; the independent
check has it at a million.

Wrong in the first version, most of it found by a review:

- A missing route was excused whenever every filter had some faulty link, which hid a real defect of that hour.
- An `external` fault excused losses for its whole period.
- A restarted filter was no holder for its first 250 ms, which is exactly when P2 matters.
- The router's reaction was counted from the fault's declaration. On a busy machine the signal came later than that allows.
- Probes for mixed rule sets went to an address that the rules of `seawall init` leave open.

`primary-failure` had a bound of 5,250 ms for handshakes whose copy died with a tracker. A sample ends after 5 s, so that bound
said nothing about the product, and it was replaced by one on the median.

The rate check over 5 s periods first made light scenarios invalid on a busy machine: a thread that runs once per time slice
could cover only 5 ms each time. A step may now cover 4,096 packets, up to 25 ms.

## Violations under overload

`tail-latency` and `scale-nodes` had reported P2, P3 and P5 violations. Each check now counts the violations that are losses
while their filter reported a full receive queue. In one run of `tail-latency` on 1fad856 that was all 12,313 losses. In one of
`full-attack` without faults on bf74480 it was 26,212 of 26,213, including all 31 of P5. No forbidden probe passed in either.
Neither run had a P2 or P3 violation. Runs on oversubscribed cores had both, and their first examples were dropped probes.

## The cheapest floods

Tried with the rules of `seawall init`, four filters, and clients that make four attempts 1 s apart; about 500 joins each.

| Flood at one service | First result | After the fix |
|---|---|---|
| One host that cycles its ports at 1 Mpps | It took every active flow; new players delivered 21% | 100% |
| 4 kpps that retry, at random other ports of `udp/*` | 10% join, against 89% for the same flood at the game's port | 99.8% |
| A retrying carpet at three times the site's budget | 14% join a popular server that is not attacked | 100% |
| 25 or 50 kpps of flows that last 0.3 or 0.6 s | New players lost 6 or 10% in the second before their hint | No loss |

The second and third had one cause: within a rank the lightest goes first, and the players' own joins made their service the
heaviest. What remains is in `docs/admission-results.md`. These did nothing: blind TCP handshakes at 50 kpps, 100 hosts that
complete TCP handshakes at 20 kpps, junk at a profile with first-packet patterns at 100 kpps, and 40,000 fixed 5-tuples at 20 kpps
(which only deny sessions, not joins).

A second search found that the first fix needed a recent join to start from: without one, 20 kpps at other ports left 1 to 3%, less
than the 23% of the same flood at the game's port. It is now 77%.

## The admission table

[Ranked admission](ranked-admission.md#before-and-after) has each row before and after. All 28 scenarios other than the two of carpet bombing passed on 4da936d.
On 9d515dd, ten minutes earlier and at a load average above 100, 25 passed and three were invalid because the lab fell short.

- Carpet bombing misses: 75% of UDP joins against 95%. The target assumes the retry records of a table of 25 million sessions.
- `repeating-flows` did not improve: 80% and 100% of its two floods still reach the servers. Both are within the budgets of their
  services, so its placeholder bounds of 50% were wrong, and were replaced by those budgets.
- `carpet-syn` and `carpet-udp-large` were within the site's budget and could not fail, so their floods were raised.

Three older scenarios that no test runs failed once admission had changed:

| Scenario | Result | Cause | Change |
|---|---|---|---|
| `join-under-attack` | 75% of TCP joins | Three services of 1,000 flows per second exceed a server's capacity of 2,000 | It states 333 per service, the same total: 100% |
| `join-under-retrying-attack` | 93% after that change | 102,500 retries per second exceeded 100,000 challenges | The default is 250,000: 99.96% |
| `forged-weak-flood` | 395,000 packets per second reach the server | Active flows add their 200,000 | Its bound rose from 219,900 to 425,600. That is a cost of hints. |

## What the reports of 6a3d1eb omitted

| Omission | Cause | Now |
|---|---|---|
| `flood-heavy` had no propagation sample, and its late sessions were excused | Its table is 93% full, and a filter that sheds a flood reports pressure. Together they counted as a full table. | Pressure also needs a rising count of refused sessions |
| The maximum propagation was low in runs with thousands of late sessions | Only 500 joins per second are sampled, and the ramp was apart | The maximum covers every late session. Adding them to the histogram was rejected: 400,000 would replace the percentiles. |
| Joins that waited at the end of the run, or while no filter was `ready` | Their samples were discarded | They count with the time that they waited |
| Late sessions during the upgrade of three filters were excused | Each drain counted until 1 s after its rejoin, so most filters seemed stopped | Drains of filters alone excuse nothing |
| Delays at a paused filter, and in a send call of over 1 ms | Excluded | Counted, the second without the call's whole milliseconds |

## The site's budget of new flows

Two large runs reported a million new flows above the site's budget. That number is only the checker's threshold, 2 s of the
budget. The first suspects were the filters' leases of tokens and their divisor. But with half-open floods at the popular servers, the
filters' own counters showed 10.23 million admissions in 20 s, against a budget of 10 million and the first burst. 16 filters in an upgrade
forwarded 497,000 per second, and `novagrid-default-budgets` at full size had no violation in 130 s.

A UDP flood across ports gave the same message on 4 cores, every 2 s. The filters counted 12.19 million packets as replies to closed
ephemeral ports, and 45,000 as new flows; the lab counted 12.14 million. Replies are charged to the site's packets and bytes, not to
its flows, so the checker was wrong. The files of the two large runs are lost, so it is not proven that they had such a flood.
