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
  rejected on paper: it would become the binding budget, and has neither ranks nor reserves. It applies only above 133 tokens per second and filter: at 50, a proxy that answers challenges lost a connection in 2 of 9 independent checks. No simulation reproduced that, so this cause is a guess.
  Ending the exemption of quiet services at 16 tokens per second too cost such a service joins beside floods, and was undone.
- A rank's reserve was added to what the rank got anyway. Up to two tokens per second it is now a minimum, so a retrying flood at half a token per second
  gets 5 at once instead of 7. Applied at every rate, that took the fallback from a proxy that answers challenges: it lost 36 of about 9,700 connections while the filter count changed.
  Ranks 1 and 2 can still reach 8, because each rank must lead the next by a whole token.

At a low budget, a host that answers challenges led a flood at all ports by only a third of a token, and lost 72 of 200 connections. More levels would
have enlarged that burst. It now also uses the quarter of quiet ports, where its lead is a whole token, and loses at most 10. Allowing that only at quiet
ports changed nothing, because the host's own attempts made its port look flooded.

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
