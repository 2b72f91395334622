# Signalling health by BFD

## Problem

A router must stop using a filter within milliseconds of its withdrawal, and use it again as soon as it recovers. RFC
5880 makes both sides send at most one periodic packet per second while a session is not Up, and BIRD 2 does not
transmit on a state change. A node that only follows the state machine therefore waits up to a second to come back,
and meanwhile the first filter to return receives the whole site. A draining node also has no prompt way to learn that
the router has moved.

## Options

| Option | Result |
|---|---|
| Signal `AdminDown` | Rejected on paper: RFC 5882 lets a router keep its routes in that state. The session is held in `Down` with the diagnostic "Path Down". |
| Send `Init` at once on recovery | Necessary, but it needs the router's discriminator. A restarted process does not have it, and a running one must forget it after 60 ms without a packet, which is what happens when the router drops to its idle rate. |
| Start a Poll Sequence at every state change | Chosen, together with the previous row. The router must answer a Poll at once, so the node learns its discriminator, its new interval and its state in one round trip. The same answer confirms a withdrawal. |

If the withdrawal packet is lost, the router times out instead, so a withdrawal also counts as seen once the detection
time of the last `Init` or `Up` packet has passed.

## Measurements

BIRD 2.0.12 at 3 x 20 ms across a veth pair, six cycles with outages of 1 ms to 3.5 s, the first from a new process:

| From | To | Time |
|---|---|---|
| Health callback turns true | The node's session is Up | 0.48 to 0.77 ms |
| Health callback turns false | The router's answer confirms it | 0.47 to 0.70 ms |

## A link interruption

An interruption of 70 ms ends every session, and also loses both sides' Down packets. Each side then waited for its idle
interval, so BIRD had no filter for 738 to 781 ms in 14 of 15 trials with 6 filters.

| Option | Result |
|---|---|
| A route without BFD as the last resort | Rejected on paper: it sends traffic to a restarted filter, against P2 |
| `idle tx interval 20 ms` in BIRD | No route for 6 to 12 ms. It helps only with a router that has such an option. |
| The node repeats an unanswered Poll after a sixteenth of its age, between the Up and the idle interval | Chosen. It needs only the Final that RFC 5880 section 6.8.7 demands of any router. A router that stays silent gets about 90 more packets per session, once. |

The last two depart from section 6.8.3, which sets one second so that a session that is down costs almost nothing. That still holds.

## A wrong guess

Sessions were first told apart by source IP address alone, as RFC 5881 does for the first packet. A machine with one
address cannot run both health sessions that way. An endpoint on a port other than 3784 now sends from that port, and
the receiver matches the address and port first.

## The health poll

The thread evaluated the node's health every 2 ms, which was half of its wake-ups. A healthy node now sleeps until its
lease or its oldest worker heartbeat expires, and every earlier change notifies the thread. An unhealthy node and the
lab's router still poll. [Test runs](test-runs.md#two-cores) has the figures.
