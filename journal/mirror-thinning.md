# Thinning the mirror

## Problem
A site with 2.5 million active sessions mirrors 200 Mpps, which needs 800 tracker workers. Dropping the packets of sessions in XDP on the
tracker gained nothing on veth (0.69 Mpps per core, against 0.79 with AF_XDP), so the copies must not be sent. Trackers need a flow's
first packets, and afterwards only a sign of life.

## Where to thin
| Option | Result |
|---|---|
| A BPF classifier on each server interface, which clones the packets that it selects | The cheapest: a prototype kept 0.40 to 0.43 of 0.53 Mpps per core. It needs the first place among the operator's tc filters, cannot clone from an interface without Ethernet headers into VXLAN, and cannot mark a copy without writing to the original. |
| An nftables set | 0.33 to 0.36 Mpps in a prototype, and no room for the TCP rule |
| **A BPF classifier at the egress of the tunnel** | Chosen. It pays for a clone of every packet, but serves `tc mirred` and both kinds of nftables `dup` alike, and its failure leaves a whole mirror. |

`bench/mirror_rate.py` measured the chosen design on veth, on an idle AMD EPYC virtual machine (commit a281da57). The figures are Mpps per router core, in three runs:

| Traffic | No mirror | Whole mirror | Thinned | Packets per copy |
|---|---|---|---|---|
| 5,000 running flows | 0.77 to 0.81 | 0.23 to 0.28 | 0.46 to 0.51 | 16, with each flow's first packets |
| Nearly every packet of a new flow | 0.71 to 0.90 | 0.24 to 0.28 | 0.23 to 0.24 | 1 |

Thinning nearly doubles the router's rate for players, and costs up to a sixth where it can omit nothing. In one run of the scenario `thinned-mirror`, the trackers received
3,425 packets per second, for 24,555 inbound ones and at least as many outbound: 7%.

## Expiry
The last packet of a session may follow its last copy.

| Option | Result |
|---|---|
| Add the interval to every timeout | Rejected on paper: after a crash, timeouts under 5 s then exceed P5's upper bound, and a cluster that is upgraded gets the addition only with its next push |
| A key in `cluster.toml` | Rejected: forgetting it would expire sessions early |
| **An interval that the existing margins cover** | Chosen. A tracker reports a hit three ticks before `active_until`, which covers 650 ms. A flow is copied every 500 ms, in either direction, which costs the same two copies per second as one per second in each direction. |

The simulator now treats every packet at a tracker as if another followed 600 ms later.

## What else counted packets
- **Protection evidence** compares the mirror with the filters. A count of the omitted packets in each copy loses the end of every flow, so
  short downloads would look unmirrored. A random sample of one in 32 with that weight is unbiased, and costs 3% of the packets.
  With the former error bound, which used the larger count and period for both roles, a bypass of three quarters of 340 packets per second went
  unnoticed for 30 s; each role's variance now comes from the other's count.
- **Active flows** are ranked by their rate, and a thinned player looked like one packet per second. Each copy now carries up to 7 omitted
  packets, for which the tracker repeats the summary; the summary's format has no spare bit that commit 6a3d1eb would ignore. One report in
  ten was still too low, so a flow stays fast for 6 s.
- **TCP adoption** needs a segment and its exact acknowledgement. The prototype restarted both directions every 8 s, which cannot work with
  more than 15 segments in flight. The thinner instead copies the acknowledgement of a copied segment. The worst of 20 simulated adoptions took
  3.4 s for a game, 5 to 8 s for downloads with delayed acknowledgements, and 123 s with one acknowledgement per 10 segments at 100 ms.
