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
