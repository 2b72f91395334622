# False hints

## Problem

In `scale-nodes`, the soft-state threads took 6 to 7.5 of the filters' 19 cores, and 0.3 of each tracker's only core. In `full-attack` they took
0.09 of each filter's core. Earlier rounds had blamed the handover stream. A profile showed that over a quarter of the filters' time went
into storing hints of expected replies, although no scenario has a server that starts a flow.

An owner takes a server's packet for a request if its cause does not follow [within 6 ms](own-flows.md#choice). While one tracker lags by more, every flow whose
first packet it received looks like that, which is an eighth or a third of 2 million half-open flows per second. Each tracker then sent its limit of 100,000 hints
per second to every filter, in a message every 0.5 ms. Sending starved the trackers' workers, so the lag, and with it the hints, never ended.

## Options

| Option | Result |
|---|---|
| A longer wait for all | Rejected on paper: it delays every true hint beyond the reply of a nearby resolver, and a queue can lag by seconds |
| Each datagram of summaries states its sender's lag, and the owner waits for the slowest | Not built. It is exact for delay, but not for a shed or lost cause, needs a rule for idle links, and so needs a limit as well. |
| **A limit of its own for new flows at open ports, 10,000 per second and tracker, and batches that grow with their rate** | Chosen. Requests from closed ports are certain, and keep their rate and delay. |

The limit is fair among servers, so a light server's request passes beside a flood. A batch's pause also lengthens the wait, which
lets most late causes arrive. The filters now prefetch the two tables that only this kind of hint reads.

In `full-attack`, one run each, the soft-state threads went from 0.088 to 0.051 cores per filter; the rest includes the handover.

The price: a server can start about 300 flows per second and tracker from its open ports, not 3,000, and such a hint can be 24 ms later during a surge.

## Waiting for a lagging tracker

The limit bounded the false hints, but did not end them. Now a batch that has survived the 6 ms waits for a round of the `SummaryBarrier`: the
owner asks every other worker of the site, and each replies once it has read its mirror port up to the request's arrival and has sent the summaries.
Unlike a lag in each datagram, this needs no rule for idle links, and costs nothing while no flow survives the wait. The limit stays, for lost and shed causes.

A round fails if an awaited tracker stops being usable, or after 1 s. Its flows then get no hint until their next packet. Accepting them instead would only have moved
the lag that causes false hints. A tracker of commit 6a3d1eb never replies, which at first left flows at open ports without hints during an upgrade.
So no round is started while a node declares the previous wire version.

Hints that two filters received from 500 half-open flows per second, while each of three trackers was paused once; one run each:

| Pause | Before | After |
|---|---|---|
| None | 4 | 0 |
| 20 ms | 16 | 0 |
| 50 ms | 22 | 0 |
| 150 ms | 230 | 34 |
| 500 ms | 328 | 264 |

From 100 ms on, the tracker is no longer usable, and nobody waits for it. This mirror has no BFD and keeps sending to it, which is a loss of copies.

Two more causes appeared:

- For 2 s after a change of owners, the previous owner gets summaries too, but not from a tracker that remembers another previous owner, as a starting
  one does. It now sends no hints.
- The test's own mirror sends its queues one by one. On overloaded cores it sent an answer's copy up to 58 ms before its cause's, which no tracker can
  know: 12 of 12 runs had false hints. With the cause sent first, as a router does, 0 of 12 had any.

A worker that has replied can still steal older copies from one that has not. [A second round](bugs/false-hint-after-work-stealing.md) covers those.

In `own-flows-wildcard`, whose DNS replies come after 20 ms, on four shared cores: at scale 0.3, 100% of the look-ups succeeded in three runs before, and 100%,
100% and 97.3% after; at scale 0.6, 95.5% before and 97.7% after. Two runs that the lab declared invalid for lack of CPU time had 66% and 71%, without a comparison.

The system test counts hints of every kind, so it fails when the machine stalls a node until it loses its health. While the host withheld CPU time, 5 of 25 runs
failed, four of them with 1,837 to 3,258 hints whose kind was not recorded. A filter that is paused for 0.6 s causes 2,097 hints of provisional flows, as intended.
