# Expiry while a node is missing

## Problem
The primary inferred from one `ready` node's BFD sessions that a missing node's packets had moved, and that a node which had left
mattered only if its role had ever had BFD. Both are untrue for taps, GRE to one tracker, static mirrors, a router that only some nodes
list, and SIGINT. Each cost sessions.

## The rule
A node that is no member counts as receiving packets. Expiry continues without it only if `TickClock::have_packets_moved`: it has no fixed
mirror, and every router that any node of its role and site lists has a `ready` member. The same function judges a `Leave`.

| Option | Result |
|---|---|
| Hold for every missing tracker | Rejected: one dead tracker would fill the table of a site whose router has moved the mirror |
| Hold whenever `mirror_sources` is set or GRE arrives | Rejected for the same reason: copies to the shared `packet_address` follow the router's routes |
| Record fixed mirrors in the log | Not possible while f719d86 must read every batch. Nodes report them, and voters repeat the reports. |
| Append `Lost` for an unconfirmed stop | Rejected: it counts toward the probation and logs a failure. The next tick restarts the hold instead. |
| Keep `RestartMonitor`, which proved that a tracker behind a silent router had stayed stopped | Deleted: a router without BFD looks the same, and sends copies to a stopped tracker. A stopped tracker now holds expiry while a router is off, as a stopped filter does. |

## Cost in table size
Computed, not measured, for 25 million sessions and 82,000 joins per second.

- With BFD at every router and no tap, an upgrade starts no hold: **0 sessions**.
- With a static or fixed mirror, nothing expires from the first tracker's stop until 1.1 timeouts after the last one's return. With five trackers
  at 10 s each and the timeout `udp` of 120 s, that is 184 s: **up to 15 million sessions, or 60%**. One crash already costs 11 million.
  Each 1% of the joins that has the class `tcp` (15 min) adds 0.7 million.

## What remains
- The primary remembers an unconfirmed `Leave` only until the next tick. If the node rejoins and the view changes within that tick, no hold starts.
- A router that only the missing node lists, and GRE that only its earlier process received, are forgotten once no voter remembers that process.
- A tick stands still for up to 3 s until a silent member is lost. With timeouts of about 4 to 7 s, a session that was stamped just before can
  therefore outlast twice its timeout plus 2 s, counted from the crash and not from its detection, by up to 1 s. This rule did not change that.
