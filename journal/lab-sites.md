# Several sites in the lab

## Problem
The lab had one router, and its `slow_link` began after the start and did not delay summaries. That hid every problem of a
cluster that spans sites.

## Choices
| Question | Choice | Rejected |
|---|---|---|
| What delays the links? | The existing TCP relay, with one thread per pair of sites, and a relay for summaries. Links within a site stay direct. | `netem` would also show TCP's slow start and retransmissions, but needs root, and the test machines' kernel lacks it. |
| How does a summary reach its relay? | The preloaded library changes only the address, to one per sending tracker | A delay thread inside the node would stop with a paused node, and count as its CPU time. |
| Which site gets a flow? | Each hash bucket has a nearest site. The router's old rule, ready filters before degraded ones, is also anycast's, so the checker did not change. | A second routing layer with its own announcements |
| Where is a flow mirrored? | Both directions at its server's site | At the site where it enters: the server's answers do not pass there. |

The relay accepts a connection at once and holds its first bytes for a round trip, so a connect timeout that is too short for a
link would not show.

## Full size
`three-sites` on an idle 32-core machine, one run each:

| Nodes | Result |
|---|---|
| 1bc8ed5, which knew only the `site` key | Establishment stopped 6 s into the ramp of 300,000 joins per second, and did not recover |
| 5e998df, with local streams and summaries | No violation, drop or disconnection. Undisturbed propagation p50 43 ms, at most 202 ms; the empty site was ready after 12 s. Failed: new sessions paused for 1,006 ms, and 1,000 are allowed. The slowest joins, up to 3.8 s, began 0.6 s after the farthest site was cut off. |
