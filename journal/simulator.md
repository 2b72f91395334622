# The deterministic simulator

## Problem

The protocol's hard cases need three or four faults within a second of each other, and some appear once in tens of
thousands of random runs. Real processes give a few runs per minute and no replay. The design had been tried only in a
separate model, which shared no code with the product.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What runs | A model; the production code | The production replica, table and storage code, behind `replication::Environment` and `storage::FileSystem`. |
| Time | An event queue; fixed steps | Steps of 1 ms. Every node polls every 20 ms anyway, and a step loop gives the checkers one place to run. |
| Ground truth | The product's digests and events; the tables themselves | Tables are read entry by entry whenever their digest changes, and every 200 ms. Product events only say when to look. |
| Lost sessions | Let trackers adopt them again; do not | Adoption repairs a lost session and hides the loss, so it is on in only 15% of the seeds. |
| Known limits | Exclude such scenarios; classify afterwards | Classify, from the simulation's own record. Excusing every loss after a recovery view would have hidden a broken quorum, so the excuse also requires that the nodes without the session were a valid quorum. |
| Mutants | Switches in the product; patched copies | Patched copies. |

A seed simulates about 21 s and costs 50 to 80 ms of one core, depending on the machine's load. A quarter of the first
profile was the field-by-field encoding of polls; copying version and rule ids whole took 60 seeds from 4.3 s to 3.4 s
of CPU time in one comparison, and made no difference in another, on a busy machine. The rest of the profile is flat.

## What it found in the product

| Finding | Rate | Cause and fix |
|---|---|---|
| Early expiry | 39 of the first 4,000 seeds | A flaw of the design. The only ready filter had lost its router, which used lost filters, yet the hold ended. A ready node now counts only while its BFD sessions are up. |
| A push that never ends, or a site that never becomes ready | 11 of those 4,000 | A rule set whose content was lost with its disks still occupied its number, or was still the active one. |
| A refused push that ran | 2 in 10,000, then 1 in 60,000 | The first primary had accepted a copy of the request. A refusal after any view change is now reported as uncertain. |
| A voter that never catches up | 1 in 35,000 | Its uncommitted tail belonged to an abandoned view, and outranked the older batches that a recovery view had kept. |

## Wrong guesses in the checkers

Each of these reported correct behaviour, and each correction makes a check more lenient in the named case only.

- Late expiry was first counted from 3.4 s after a fault's start. A dead node can be detected only while there is a
  quorum, so it now counts from the detection: the `Lost` record or the recovery view for a dead node, the failed digest
  check for a corrupted entry, and the fallback for a rule set that was lost with its disks.
- A corrupted entry is a fault until the next batch exposes it, so such runs must stay converged for 4 s, not 400 ms.
- Convergence did not wait for nodes to run the active rule set.
- A session kept the longer timeout of a rule set that the site had lost together with all its disks.
- A cancelled drain looked like a first start of service.

The first dirty-bit mutant only removed one of two resend paths and failed no seed. It now reports each hit once.

## Not simulated

Half-open flows and provisional entries (they never reach replication), proof upgrades, bandwidth and scale,
and races between real threads.

## The first campaign of 100,000 seeds
Seeds 1 to 100,000 had one violation: in seed 70700 a view change restarted the 3 s wait for a dead node's resubmission,
which kept the site degraded and expiry late. A node that is silent enough to be lost is now no longer awaited. The same
100,000 seeds then had no violation. Counted apart: 4,259 seeds with all copies of a new session lost, 829 with its holders
unreachable, 1,453 with lost rule disks, 969 with a stopped clock and 28 with an unseen router. The last two were wrong
answers:

- **Unseen router.** A node counted a router only after their BFD session had been up once, so that a static mirror would
  not stop expiry. But a ready filter that is cut off from its start looks the same, and a static mirror really does keep
  sending to a lost tracker. Every listed router now counts, and the exemption is gone. The cost is that expiry waits for a lost node on a site
  without BFD; `node_role` covers the router that serves one role only.
- **Stopped clock.** A suspended node cannot see the pause on its own clock, but its router has timed it out, and the BFD
  session must pass through Down before traffic returns. That session is now held down until the lease rests on later
  polls, or has lapsed. Voiding the whole lease instead would let one flapping router withdraw the node from the others.
  With no exemption at all, 29 of 100,000 seeds still failed, none by an early expiry. In most of them
  the pause began while the session was already down (a cut link, or the node just recovering), so nothing timed out. Any
  local check can be followed by a pause, so that case stays a limit, with the narrower condition. Four of the 29
  were another bug: the resumed filter took itself for continuously ready, and so claimed the grace period for a rule swap.

Three exemptions were narrowed in the same change: the timeout clamp needs a lost rule version, the late-expiry allowance
for lost rules needs a role with no ready node, and a node that was verified only while draining may not start as `ready`.

## A push that returned early
Seeds 1 to 100,000 on 7e0a346 had one violation, `p3-rule-result` in seed 97740. The primary's clock rate was 200%, so its
800 ms wait for acknowledgements took 400 ms. The push succeeded while a filter was still `ready` with the previous set,
inside its 500 ms grace period.

| Option | Result |
|---|---|
| Exempt clock errors above 10% in the checker | Rejected: P3 states no bound on clocks |
| Wait 1.42 s, which covers a primary at 200% and a filter at 90% (chosen) | A push takes 0.62 s longer, and only while a member does not acknowledge |

The seed is now a unit test. Both campaigns simulated 577 hours:

| Seeds with | 7e0a346 | With the longer wait (a0f4fc8) |
|---|---|---|
| `p3-rule-result` | 1 | 0 |
| Any other violation | 0 | 0 |
| `limit-all-copies-lost` | 4,242 | 4,245 |
| `limit-holders-unreachable` | 830 | 830 |
| `limit-rule-disks-lost` | 1,457 | 1,457 |
| `limit-stopped-clock` | 54 | 52 |

## Campaigns with compound faults

| Commit | First seed | Seeds | Seeds with a violation |
|---|---|---|---|
| c5f86ca | 400001 | 16,000 | 4: [402603](bugs/seeds-4-checker-expected-a-paused-voter-to-sync.md), [404883 and 409368](bugs/seeds-2-lost-voter-beside-a-restarted-filter.md), [406187](bugs/seeds-3-stalled-insert-of-a-loading-node.md) |
| b8bc0c5 | 500001 | 16,000 | 2: [502490](bugs/seeds-6-old-disks-ignore-an-added-voter.md), which is open, and [509182](bugs/seeds-5-snapshot-requests-accumulate-in-a-stall.md) |
| 49ba945 | 600001 | 14,000 | 0 |

All but 509182 fail on 5d781e5 too.

## Failing seeds after the first sites

| Seed | Cause | Fix |
|---|---|---|
| 449685 | The primary forgot a grant after 100 ms of silence | A grant ends only when its node reports it, restarts, or has polled for longer than its request lasts. A field in the summary would say so directly, but wire version 2 lacks it. |
| 401299 | A lagging filter kept choosing the most advanced upstream, whose batches were lost | An upstream with a recent gap ranks last. Rotating after every missed target was rejected on paper: it restarts streams in an overload. |
| 5568 with sites | Jitter made the log congested, and a sixteenth of a chunk of 128 bytes is under one entry | The window holds at least 8 entries. Real chunks always gave 512. Scaling the uncongested window by the link's delay was a wrong guess. |
| 3602303 with sites | A filter waited 30 ms for a batch from a primary that had been silent for 120 ms, and then lacked time for a round trip of 60 ms | It changes its upstream at once when the primary has been silent for 100 ms, instead of 150 |
| 4300038 with sites | After a restart of all voters, a tracker kept a filter as its upstream for 1.5 s, and that filter returned to the tracker. The next batch reached neither in time for the filter's lease. | A tracker leaves a filter after 100 ms once two intact voters answer. Refusing a subscriber as an upstream would miss longer cycles. |
| 4491 | A power loss lost the record of a longer timeout, which a later rule set had replaced on disk | Voters sync such a record at once. The check of the thinned mirror applies to every seed again. |
| 440309 | The checker's: its tolerance for a corrupted entry started at a sample's tick, which was 7 ticks old. The node named no later version. | It reads the node's tick |
| 3303456 | The checker's: a filter counted as a replacement from its session with any router, 0 ms after it had returned to the one in question | It counts per router |

Basic seed 3263 then showed that a filter with late input withdrew for one that had died since; it now needs a router's answer. The routers had never forwarded such
queries in the simulator, and now do in half of the seeds.

## Checks that had become weaker

| Check | Result |
|---|---|
| Pattern `last-holder` | It commits until the fault again. In 600 seeds, every lost session was within three link delays of its commit, and so had reached no survivor: limit 3. The test excuses no older one. |
| Clock stops | A filter is excused only if every router that uses it missed the stop |
| `SlowPrimaryOfSeventyTwoNodes…` | At 8 s, nodes resent 1,112 of 1.3 million queued refreshes after 200 ms. They now send only the nonce, and the test waits 8 s. |
| `test_protection_evidence.py` | It runs with a whole mirror and 5 clients, and with a thinned one and 15 |
| Fairness of the site limits | Not restored. Two busy filters get 0.356 and 0.343 instead of 0.35 each, probably because the borrowing rate oscillates and only one can use its peaks. Their sum is exact. |
| Reports per filter | Not restored. At 200 per second instead of 1,000, a moving stream lost 5,656 packets at 64 filters, and a flood at three sites passed 2.33 limits. |
| `p3-no-rollback` of `tests/independent` | Wrong in 2 of 10 runs on a busy machine. A failover lost a set that had never run, and the primary rightly activated the previous one under the next number. The check now knows that case. |

## Campaigns after those fixes

| Commit | Kind | First seed | Valid seeds | Seeds with a violation |
|---|---|---|---|---|
| e9e6af8b | `--sites` | 3600001 | 10,000 | 3602303, fixed above; 3 [late expiries](late-expiry.md) |
| 6783108c | One site | 3700001 | 10,000 | 1 late expiry; 3703516 |
| bc17c279 | `--sites` | 3800001 | 3,000 | 1 late expiry |
| ac42d612 | One site | 4000001 | 4,000 | [4000427](bugs/simulated-revivals.md); 4004355, a late expiry after a power loss, which passes on 35f9141c |
| ac42d612 | `--sites` | 4100001 | 3,000 | 0 |
| 35f9141c | One site | 4200001, 4400001 | 7,000 | 0 |
| 35f9141c | `--sites` | 4300001, 4500001 | 7,000 | 4300038 and 4500131, with one cause, fixed above |
| ef9174e0 | One site | 5000001, 5200001 | 17,000 | 0 |
| ef9174e0 | `--sites` | 5100001 | 1,000 | 0 |
| 4b1f359d | `--sites` | 5300001, 5400001 | 9,000 | 0 |
| 78fed08c | One site | 7100000, and then every 10,000th, in batches of 500 | 14,000 | [7290465](bugs/loading-voter-with-a-stopped-clock.md), fixed later |
| 7cc303be | `--sites` | 8100000 | 2,000 | [8100337](bugs/probation-of-a-returning-site.md), fixed later. It fails alike on 78fed08c and 8f991194. |
| 8f991194 | `--sites` | 8200000 | 1,500 | 0 |

From ac42d612 on, the campaigns ran in batches of 1,000 valid seeds, whose first seeds are 2,000 apart. From 35f9141c on, they check the [new bound](late-expiry.md) of P5.

In 3703516 one of two voters loses its disk, and the other's image has a corrupted entry. No table is left, and the site asks for `seawall restore`, as documented.
The simulated operator restored only after two lost disks, so the run never ended. An image that a voter discards after a corruption of its own table now counts as a lost disk.
