# Diversion on demand

## Problem

Only filters detected attacks, so every prefix had to pass through them all the time, and the filters were sized for all players. Undiverted, 10,000 packets per
second reached a server for 12 s with "No attack is recorded", although the mirror carried them.

## Detection

| Option | Verdict |
|---|---|
| A counter per address in the trackers' workers | A cache miss per packet, on the path that limits a tracker |
| The filter's pipeline on mirror copies | Exact verdicts, but budgets and flow caches need every packet of a flow, and the mirror is thinned and truncated |
| The samples that already serve as evidence of protection | Chosen. Workers do no further work per packet, and a sample carries the thinner's weight. |

A request looks each sample up in the table, up to a second after its packet, so players' handshakes have mostly become sessions by then. The rest get an estimated
verdict, and go through the same report and detector as a filter's. So an attack is one event before and after its diversion.

The first estimate counted every packet to a closed port from 32768 up as a possible reply, at a fifth of the weight. A reflection at random ports then needed
about 950 packets per second instead of 500. Packets from a reflector's port that are too long for an ordinary reply now count fully.

A diverted address is in the filters' reports and in the mirror. Taking the larger count per target would survive a router that ignores the route, but
cannot be done for a prefix with both kinds of address. Trackers therefore omit diverted addresses, and the comparison of mirror and filters reports such a router.

## Speed

The collector measures once per second. A decision in each tracker every 250 ms would save up to 0.75 s, but a tracker sees an unknown share of a flood, and it would be
a second detector. It was not needed:

| Flood, packets per second | Until the router has the route, s |
|---|---|
| 780 | 0.96, 1.19, 1.20, 1.38, 1.42, 1.71 |
| 2,100 | 0.46, 0.48, 0.91 |
| 2,100, while the first tracker hangs | 1.72 |

A flood at the threshold had to fill the whole window first, and so could take just over 2 s. Measuring every 0.5 s would have split joins from their sessions, so instead the second half of the window counts
if its rate is higher. At 530 packets per second, 8 diversions took 0.61 to 1.54 s. The cost is that a burst of 250 packets at closed ports within half a second is an attack.

A DNS reflection in fragments saturated a 10 Mbit/s link with 300 datagrams per second, and was not diverted in 8 s. At saturation, a fifth of the load now suffices.

Over seven diversions and their ends, players lost 0 of 47,320 packets.

## Rules at undiverted addresses

Blocks, kicks and customer rules reported success and did nothing, because no filter saw the packets.

| Option | Verdict |
|---|---|
| Refuse them on such prefixes | A tenant cannot act on that |
| An announcement for each address that a rule names | Each needs renewals and a slot within `max_diversions`, so tenants could crowd out attacks |
| Each tracker derives those routes from the rule set | Chosen. The rule set is already durable and ordered. BIRD took the routes of 45,000 addresses. |
| Divert everything for a block without a destination | One kick would send the whole site through filters that are sized for the attacked part |
| Divert where such a block matches a session | Chosen. A kick takes 0.07 to 0.15 s. The search of 25 million sessions takes 1.2 s, so edits of servers do not repeat it. |

A `deny` rule without a destination concerns packets without a session, so nothing names an address for it. The push says so.

## Status

The mirror of an undiverted address is not at any filter, which used to mean "bypassed the filters". Omitting on-demand prefixes from that comparison would also hide a
diversion that does not work. So the packets get a stage of their own until their diversion is 2 s old. That stage can excuse packets that a filter forwarded, but is never
expected at one.
