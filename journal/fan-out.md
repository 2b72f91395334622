# Fan-out: the search of nodes that are not ready

## The problem

A node that was not `ready` polled 16 others every 20 ms, and 16 different ones every 400 ms. At a start or under overload every node does so, so
all pairs opened TLS connections while cores were short, and the voters' answers came too late for anybody to become `ready`.

## The choice

The search now depends on what it can find:

| The node | Polls, beside the voters |
|---|---|
| Has at most 16 peers without a vote | All of them, as before |
| Hears two intact voters, however late | 4 serving nodes that the voters name. The voters have every session, so only a replacement matters. |
| Has no table, and hears a voter | Up to 4 that the voter names, and 2 that rotate. At a first start none is named. |
| Has no table, and hears no voter | 8 that rotate |
| Has a table | 6 fixed neighbours at geometric distances, up to 4 that are ahead, and 2 that rotate, plus one for each silent neighbour |

The first version had neither the nodes that are ahead nor the replacements for silent neighbours. With 22 of 24 filters dead, the two survivors then missed each other.

The price: without a quorum, a holder's sessions reach a filter of a large cluster in more hops than with 16 polls.

Filters also subscribe only to the trackers without a vote if those outnumber the backups, which commit, write the image and answer every poll.

## Measured

3 voters and 40 filters on 3 cores, without traffic, one run each:

| Commit | All `ready` after | CPU until then, of the thread that makes the live connections |
|---|---|---|
| 1ebc595 | Not in 72 s; no node was | 46 s |
| 97b07dd | 8.9 s | 4.5 s |

With two voters paused, both still saturate the 3 cores. They were `ready` again 5.0 and 4.2 s after the voters resumed.
Soft state still connects all pairs of filters, and took 0.8 cores while idle.

`scale-nodes` still fails (commit 5e998df, 32 cores, one run). The cluster starts, but its 64 filters saturate their 19 cores from the ramp on. Sessions were late from 12 s,
810,000 packets were dropped, and one filter stayed in use while it was 20 s behind. It is unknown whether that filter would have found a replacement with 16 polls instead of 4:
a replacement must answer within 100 ms, which a saturated filter may not.

## A filter that is far behind

That filter had two ways to stay in use, and unit tests reproduce both:

| Cause | Change |
|---|---|
| No other filter answered it within 100 ms, so none counted as a replacement | It also withdraws when it is 400 ms behind a voter that answers in time and names another `ready` filter |
| A reply that waits behind the log names only batches that have already arrived, so the filter did not seem behind at all | After 400 ms of late replies that name new sessions and a `ready` filter, it asks the routers, and withdraws if another filter answers |

The first version withdrew on the late replies alone. The simulator showed that they can name a filter that has died since.
The lab's router forwards no query, so only the first row applies there.

## `scale-nodes` still fails

| Commit | Result |
|---|---|
| 5038438 | No established packet dropped, but 4.8 million violations of P1 and 1.1 million of P4, from the ramp's first seconds. [False hints](false-hints.md) took a third of the filters' cores, and the primary's mirror queue was 16 s old. The host withheld 115 CPU-seconds. |
| 6783108, with a limit on those hints | The run was stopped after 200 s, without a result. So was one in which the primary owned no flows, a change that was therefore not kept. |

In both, the filters of a cluster of over 16 always read the log only every 10 ms. That was removed again: it adds to a delay that makes the
[log seem congested](burst-of-joins.md#a-collapse-of-the-trackers), which may be why the ramp was slow. They still always pace the handover, which by arithmetic
would otherwise take a fifth of each filter's core. Neither was measured by itself.

The limit: in 5038438 a filter's worker, replication and BFD took 0.19 cores at 15 Mpps, so about 0.24 at the scenario's 20, and seven cores carry four filters each.
