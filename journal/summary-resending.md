# Resending summaries

## Problem

A third of all handshakes belong to each tracker. When one died, the others kept sending it summaries until the view changed, and
everything that it held was lost. Joins whose packets had all been mirrored to the survivors took 2.2 s, or got no session.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Two owners for every flow | Twice the summaries and half-open entries, all the time | Not built |
| Acknowledge each datagram | An acknowledged summary is still lost with its owner's cache | No answer to a failure; [added for loss](#acknowledgements) |
| Keep the sealed datagrams per destination | Nearly free | Not built: a tracker that briefly hears no voter owns every flow, and what it kept then never meets the other half |
| **Log every summary with its slot, and replay the slots that moved** | 24 MiB per worker, and one more encoding per summary | Chosen. One rule covers failure, drain, rejoin and a disagreement of views. |

The replay goes from the newest block to the oldest, because the handshakes that the dead owner could not finish are the last ones.
It skips flows that have a strong session. Resent summaries are marked late: otherwise one spoofed packet, resent a second later,
would count as two.

The 2 s in which both owners get new summaries stay. Trackers change their view at different times, and release 0.1.0 does not resend.

## The pace

The first version replayed 32 blocks per millisecond, about 8 million summaries per second from four workers. It passed the unit
tests and `half-open-failover` at 0.5 million flows per second. At 2 million it failed: the burst overloaded the new owners, mostly
a tracker that had just returned, and they shed joins. With three trackers on one core, 830,000 summaries were shed.

The pace now follows the log's own rate: twice that for the last 400 ms, then half. Nothing was shed in the same run.

| `half-open-failover`, 2 million flows per second | p99, ms | Slowest join, ms |
|---|---|---|
| 1fad856 | 106 | Over 5,000 |
| Fixed pace | 45 | Over 5,000 |
| **The log's pace** (7aecdf5); the lab now also sets aside the joins described below | 6 | 56 |

## A wrong guess

A dozen joins per run took 445 to 494 ms, which looked like a resend timer. All were `udp_echo` joins whose inbound direction had
just moved to another tracker: their first packet had gone to the dead one, and the proof needs two packets of the client.

## Acknowledgements

The replay covers a change of owners, but not a lost datagram. With 1% loss between nodes, 99.56% of the handshakes of
`partial-failures/lossy-links` got a session. A second mechanism guessed at loss: when a tracker's polls had been overdue for 15 ms,
the workers replayed 200 ms of its summaries. It missed every loss that spared the polls, fired on every slow replication thread
(110,000 needless summaries in one ramp), and had to be off under a flood.

| Option | Verdict |
|---|---|
| Send summaries over the peers' TCP links | Not built: one loss delays all later summaries, and the workers would hand them to another thread |
| Retransmit after a timeout | Not built: an owner with a backlog of one timeout gets everything twice, just when it is overloaded. It also needs to know which peers acknowledge. |
| **Retransmit what precedes an acknowledged datagram, and probe when nothing follows**, as TCP's RACK does (RFC 8985) | Chosen. Only real loss causes a retransmission, so a slow, dead or older owner needs no special case. |

A retransmission is sealed anew and marked late. Resending the sealed bytes would let the replay window remove duplicates, but that
window covers only 0.3 s of a flood, and the owner must know that the order of arrival proves nothing. Duplicates are harmless to a proof.
An acknowledgement lists datagram numbers and is not repeated, so a lost one causes 5 ms of needless retransmissions.

Release 6a3d1eb stops decoding at the first zero byte and reads only the last 10 bytes after it. The source and the acknowledgements
go in between, so mixed clusters need no negotiation. The guessing, and the lease's set of silent trackers, are deleted.

## What no design closes

A packet whose only mirror copy goes to a tracker that fails is lost with it. Forwarding the copy first only shortens the interval, and
the router keeps sending copies to the dead tracker until BFD notices. No other node has seen the packet, and a filter sees only one
direction. A second mirror copy to another tracker would close the gap, at twice the mirror's cost; duplicates are accepted.
