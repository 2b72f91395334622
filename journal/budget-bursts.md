# Bursts of budgets, and reflector ports

## Bursts

Ranks are tolerances of debt, so a full bucket gave a burst of 0.3 s plus the 0.525 s that separated the ranks. Each filter that came into use added
one, and so did each flooded service of a server. Empty buckets and a slow start had both [refused real players](bugs/checks-4-initial-bursts.md).

| Change | Gain by itself |
|---|---|
| Ranks are 50 ms apart instead of 100, and a server's total slows its services from the burst of one bucket | A flood that resumes at three services stays within rate × (T + 1) |
| A new share starts with the debt of the first 0.3 s, which no rank needs | With the first change, 15 filters that come into use stay within 1 s, where they gave 1.6 s |
| Budgets of new flows start at the tolerance of first attempts | A flood gets at most 104 flows in a filter's first 0.1 s at 1,000 per second, and 138 with a start three levels lower |

Unlike the slow start, these keep the distance between ranks and the cost of a token, so evidence counts from the first packet. Starting every budget
at the tolerance of first attempts would have dropped heavy active flows for up to 0.1 s at each return of a filter.

The burst of first attempts fell from 0.5 s to 0.4 s, and that of rank 1 above a flood from 0.3 s to 0.15 s.

The closer ranks failed at 50 tokens per second and filter: in 4 of 7 independent checks, a flood's reserve tokens refused a client that had answered its
challenge. So below 100 per second a level stays worth over a token. The server's total then exceeded its bound by up to 72 flows of 200. A slow token now
counts in full until it would pass its own tolerance, which left 27, and a service stops counting as quiet at a sixth of a second of debt, which left up to 10.
Its load alone cannot show a flood just above its share before 16 to 24 packets per filter, so that exemption also ends while the total is exceeded by 17 tokens.
With 12 or 15, a quiet service lost joins at 16 tokens per second.

That left two excesses, both of which came from a token that cost less than it seemed.

- A slow token counted as one once it neared its tolerance, so each flooded service got up to 16 more. Near the total's bound, a slow token now uses up the rest
  of its rank's burst. Sixteen services at 200 per second now stay 13 flows below rate × (T + 1), with any of the floods tried. A refusal by the total itself was
  rejected on paper: it would become the binding budget, and has neither ranks nor reserves. It applies only above 133 tokens per second and filter: at 50, a proxy that answers challenges lost a connection in 2 of 9 independent checks. [Below](#answered-syns-that-were-refused) is the test of that cause.
  Ending the exemption of quiet services at 16 tokens per second too cost such a service joins beside floods, and was undone.
- A rank's reserve was added to what the rank got anyway. Up to two tokens per second it is now a minimum, so a retrying flood at half a token per second
  gets 5 at once instead of 7. Applied at every rate, that took the fallback from a proxy that answers challenges: it lost 36 of about 9,700 connections while the filter count changed.
  Ranks 1 and 2 can still reach 8, because each rank must lead the next by a whole token.

Below 133 tokens per second the total still exceeded its bound, so the refusal by the total was built after all, and replaced that rule. It is a ceiling of 1 s and
8 tokens, which binds mostly while bursts last, because flooded services still pay more. Each priority keeps its distance from the ceiling. The bound now holds from 8 tokens per
second and for 40 services. Two orders failed: a quiet service that had paid for two slow tokens counted as flooded and lost its third join, and a proxy that answers challenges
lost 32 connections until it went before the quiet services, because a flood looks quiet when it begins.

The objection on paper was right in one case, which only `join-under-retrying-attack` showed: its UDP joins fell from 99.6% to 75%. Verified clients pay no more, so beside floods at
every service the total stays at its ceiling. The services' own buckets then never filled, and no rank got its reserve. A refusal at the ceiling now uses up that priority's burst in the
service's bucket, which makes that bucket decide again, and tokens of a reserve go before retries. That restored 99.3%.

At a low budget, a host that answers challenges led a flood at all ports by only a third of a token, and lost 72 of 200 connections. More levels would
have enlarged that burst. It now also uses the quarter of quiet ports, where its lead is a whole token, and loses at most 10. Allowing that only at quiet
ports changed nothing, because the host's own attempts made its port look flooded.

### A filter that comes into use during the burst

The ceiling of 1 s left no room for another filter, whose total starts at a debt of 0.3 s and so added 0.7 s of its share. The ceiling is now the burst of one bucket
plus 25 ms, and the same 8 tokens. The table gives the most that four simulated filters admitted above rate × (T + 1), when three came into use during a flood of first attempts.

| Budget, flooded services | Ceiling of 1 s | Now | Documented bound |
|---|---|---|---|
| 1,000, 16 of 16 | 445 | -156 | 32 |
| 1,000, 40 of 40 | 505 | -128 | 32 |
| 200, 16 of 16 | 139 | 48 | 107 |

| Option | Result |
|---|---|
| A higher initial debt of the total | Not built. A service without competitors would pay more until it had repaid that debt, which is the slow start again. |
| A ceiling that falls with the number of missing filters | Not built. It misses restarts, and a falling ceiling refuses every rank. |
| The lower ceiling alone | A flood of retries holds the total at its own tolerance, above the ceiling of first attempts. Another flooded service got 4 of 250 per second instead of 86. |
| All priorities at a quarter or half of their distance from the ceiling | The shares are as before, but retries passed the tokens of reserves, and the last rank starved |
| The same, with reserves three tokens below the ceiling, and retries below those | Chosen. The shares of 18 pairs of floods equal those under the ceiling of 1 s. |

The price is that quiet services together have the burst of one budget, about 0.6 s, instead of 1 s.

The lower ceiling also delayed the budget without a quorum, which `p4-budget-without-quorum` found. It shared its total with the ordinary budget, and at 6 packets per second and filter
that had a debt of about 1 s. It now has a total of its own, as it already had its own bucket.

## Answered SYNs that were refused

`p4-challenge-admits-client` had two causes, and the first fix addressed only a part of one.

**The limiter.** The earlier simulations sent an evenly spaced flood at three of three services, and never refused an answer. The check has a random flood
at three of six, where slow tokens drain at a sixth of the rate. First attempts then also used their reserve, although no better rank had taken anything, and its burst of three tokens
exceeded the lead of 2.5 that an answered SYN has. At a service of one port they now use it only at a debt that refuses answered SYNs too.

| `count_refused_answers`, 3,000 seeds | Seeds with a refusal |
|---|---|
| Neither rule | 15 |
| A slow token takes its rank's burst only above 133 per second | 7 |
| First attempts leave the lead | 22 |
| Both (chosen) | 0 |

When filters left in mid-flood, refusals remained for 0.5 s. The step between levels depends on the token cost, so the tolerances fell while the flood's debt drained slowly.
The step now follows a lower filter count with a half-life of 4 s, which is slower than any debt drains. The table counts the refused answers within 0.7 s of a decrease, in 200 seeds with one to four filters.

| Budget | The step falls at once | All of the step decays | Only its part of up to 25 ms decays (chosen) |
|---|---|---|---|
| 200 | 13 of 16,533 | 0 of 15,987 | 0 of 15,987 |
| 100 | 482 of 21,303 | 26 of 21,388 | 33 of 21,299 |
| 50 | 2,297 of 22,515 | 1,903 of 21,861 | 2,219 of 22,891 |

At 100 and 50, 0.3% and 9% are refused at other times too, so the decrease now adds nothing. Half of these clients are one proxy above its allowance. If all of the step decayed,
a tolerance could exceed the debt at which a bucket is taken for stale and reset, and a flood would have no limit. A push that raises a rate still lowers the step at once.

**Three sites.** The check then found refusals when a flood spread from one site to all, and lending was suspected. A simulation of its six filters refused 137 of 10,331 answers
in that phase, and 323 of 9,414 without lending. Those examined were all from a proxy far above its allowance, whose lead at 33 tokens per second is under two tokens. That remains.

The simulation also showed a bug of lending: a grant lowered a bucket's debt but kept its slow tokens, which accumulated to over 500 s. After a flood of 20 s, the service got 225 per second
of its site's 333. A grant now removes slow tokens first, which `ServiceRegainsItsShareAfterAFloodThatBorrowed` tests. The refusals fell to 108 of 10,161.

**The recorder.** It relayed one packet of the client per turn of a task, behind all overdue tasks. On a busy machine, challenged connections took up to 0.82 s of their 0.9 s, and one of 422
failed with no packet refused, in six runs. The relay now runs in every round of the recorder, and the check excuses a connection only if the filters replied to each SYN correctly and in time.

## Reflector ports

A flow from a reflector port had no entry, so each packet took a token of new flows. A player at port 123 got 22 of 500 packets through.

| Option | Player | Flood of 2,000 reflectors, per second |
|---|---|---|
| An entry if the load is low at admission | 500 | 13,462, because the first flows keep their entries |
| No entry, and the sixteenth only above the site's measured load | Not built | A carpet flood would need reports for every server |
| An entry that applies only while the load is low, and is never renewed | 500 | At most 70 |

The last is chosen. A flow's own packets count once as load, and not once per filter, or a player would be its own flood. So a few fixed reflectors
can pass up to `flows_per_second` at each filter, within `packets_per_second`, as any other source can. New flows at a service of one port keep the
sixteenth at any load, because only a rare NAT explains them. The cases for NAT ports, ephemeral ports, wide ranges and forged look-ups are gone.
