# A server's own flows

## Problem

Trackers guessed from ports and payloads whether an outbound packet was a request: an unlisted port, a wide range towards a reflector
port, or a DNS header from a narrow range. A heartbeat from a game port was none of them, so its reply was lost in a flood. An echo of a
spoofed DNS query was one, so it made a hint. `deny` rules dropped the replies to a server's own connections. And the primary rationed the
sessions of port 53, which cost lasting flows theirs.

## Choice

The flow's owner sees both directions, and keeps two bits: which side sent first. An answer's summary can overtake that of its cause, so
the owner waits 6 ms before it believes the server. Without the wait, about every second answer to a flood would make a hint whenever the
directions reach different trackers.

Packets from closed ports and SYNs still make their hint at the receiving tracker. No service sends them as answers, their hint is 7 ms
faster, and an owner that runs 6a3d1eb would make none.

## What the order cannot decide

A resolver that answers within the wait looks like a client whose packet was overtaken. So the order is no basis for refusing a session at
an open port: a player would lose it. Look-ups are told by the remote's port instead, and need a third reply. A first version applied that
to all ports below 1024, and delayed clients that a NAT maps there.

Look-ups used to make their resolver a known address through their sessions. The hint does that now, for 15 minutes.

At a closed ephemeral port, the order [at one worker](#a-reply-that-overtakes-its-request) decides without a wait. An error towards the remote costs only the session, because hints
continue while the server sends.

A lost or late mirror copy makes an answer look unprompted. A first version let every expected reply past all `deny` rules, and the
independent check then saw a half-open flow pass one. Only the rules that name sources are skipped now: they say who may not start
a flow, whereas the others describe packets that no server should get.

No wait is long enough: mirror queues reach 10 to 20 ms on an idle machine, and one lab run had 818 false hints. So the owner also [waits for the
other workers](false-hints.md#waiting-for-a-lagging-tracker), and the filter is the second witness. It ignores the hint of a flow that it has admitted, or whose query it has just passed.

## Idle connections

The first keepalive comes after 2 hours, and a TCP session expires after 15 minutes.

| Option | Result |
|---|---|
| A default timeout of over 2 hours, or class `long` at closed ports | Nothing ends a session early, so each short connection would hold its slot 8 or 48 times as long |
| Pass segments at closed low ports from addresses that had a TCP session | Any player could reach those ports, and an expired session would not end |
| **Remember ended TCP sessions in the address index's spare cells for 4.5 hours, and rank their segments first** | Chosen. It costs no memory. |

A remote's segment at a closed port below 32768 is therefore dropped until the server has sent one. After expiry it is the same input as a
forged segment.

## A reply that overtakes its request

In about 1 run of 5 of `test_upstream.py`, a server's flow from a closed port got no session. The owner had decided by the order in which
summaries arrived, but a summary from another worker waits for up to 1 ms, and a nearby remote replies sooner. A trace of 60 such flows
behind the generated router proved it: the 10 without a session were exactly those whose reply's summary came first. The two directions
probably part because Linux gives a connected socket's packets a random hash, from which the mirror's VXLAN source port follows.

| Option | Result |
|---|---|
| Timestamps in the summaries | Rejected on paper: a program answers within 0.1 ms, which is below the offset between machines' clocks, and AF_XDP has no timestamps |
| Decide by the remote's port | Rejected on paper: servers also contact high ports, and a NAT maps clients to low ones |
| Give every flow at a closed port a session | Rejected: in the same set-up, the order had kept all 60 clients of an unlisted program out of the quota |
| **Only one worker's input has an order. That worker withholds the summaries of answers, and the owner has no rule for closed ports.** | Chosen: 60 of 60 own flows got a session, and 0 of 60 clients of the program |

It needs no field in a summary, and a packet at an open port costs nothing more. The price: where the directions reach different workers,
a program's clients always get weak sessions, whereas before they got them only when the answer's summary came first. They passed by hints
anyway, whereas an own flow without a session can be cut by a FlowSpec rule.
