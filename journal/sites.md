# Sites, and what a node knows of routers

## The problem

A route change between anycast sites is a rehash, so every site needs every session. One unchanged cluster already ran over a round trip of 60 ms
at 200 joins per second. Reading the code for higher rates and for a router per site showed these faults:

| Code | At 60 ms, or with a router per site |
|---|---|
| The insert gate waited for each router with a BFD session | One site without a `ready` filter stopped every join |
| The log window took 60 ms between an append and its poll for congestion | It stayed at its minimum of 8 KB per round trip |
| A node whose proof was 60 ms old counted as lagging | Snapshots, images and the scan always ran at their slowest pace |
| Adoptions in flight were limited to the results of the last 50 ms | One submission per round trip |
| Upstreams, donors and flow owners were chosen by id or hash | Two thirds of all streams, snapshots and summaries crossed a link |
| A tracker without packets withdrew while others confirmed flows | A site without servers lost its trackers |
| A stop needed two other trackers at each router | No tracker could stop |

## A cut-off site

New sessions must not wait for it, and no router may use a filter that lacks sessions.

| Option | Result |
|---|---|
| Its filters go `down` when their lease ends | Rejected. The last surviving site has the same inputs, and would drop every session. |
| A third BFD session signals "this site has a quorum" | Rejected. It says what the `ready` sessions already say. |
| **The router announces more specific prefixes while it has a `ready` filter, and the covering prefix while it has a `degraded` one** | Chosen. The Internet then acts as one router with the two tiers that the protocol assumes, and the nodes need no new state. |

A lower BGP preference for the backup is not strict: a provider prefers its customer's route to a peer's. The longest prefix wins everywhere.

A withdrawn site may still be the only witness of a session's packets, such as those that its servers send.

| Expiry | Result |
|---|---|
| Waits only for announced sites | The first design. It breaks P5 although the table has room. |
| Waits as for a lost tracker | At 82,000 joins per second the table is full within minutes, which stops new sessions everywhere |
| The same, but the hold is not restarted near a limit | The last hold still lasts a timeout, in which that rate adds 10 million sessions |
| **The primary holds the horizons back, and remembers where they would be** | Chosen. At 90% of the table they move in the next tick, and no format changes. |

At first a quota or the weak cap at 90% moved the horizons too. They are per class, so 675 forged flows at one service expired the sessions of all.

| A full quota during that hold | Result |
|---|---|
| Expires only its own service's sessions | Rejected on paper. It needs a horizon per service, or a refresh of every other idle session, and a flood still disconnects that service's players. |
| Does not count the sessions that only the hold keeps | Rejected on paper. An attacker collects a quota of weak sessions per timeout and then uses all at their guaranteed rate, which breaks P7. |
| **Refuses new sessions, as in every other hold** | Chosen. It breaks no promise and deletes a special case. The price is that a long outage fills a busy service's quota, whose new players are then active flows until the site returns or is removed. |

The simulator models the anycast as one router. Its first 100 seeds found that a returning filter that needed a snapshot stayed in use beside another site's
`degraded` filters: only a filter with the same routers counted as its replacement. They also showed all nodes of a returning site loading from other sites,
because the rule for waiting needed the primary's reply, which came last.

Six later seeds showed lapses and stalls, four of them without a fault. The cause was in the model: it counts bytes in flight against a socket buffer of 256 bytes, which
stalls any stream at 60 ms. The site scenarios now use 64 KB.

## Delays

Declaring 60 ms for every link would blunt the flow control on short ones, so each node takes the minimum round trip of its polls per site over 2 to 4 s.
Only timeouts that affect speed grow by it. The lease of 120 ms does not, because P1 rests on it.

The site is read from the roster's descriptor, which release 0.1.0 already stores as opaque JSON, so no format changes.

## Admission budgets

Equal shares gave a service a third of its budget if its players reached one of three sites.

| Option | Result |
|---|---|
| Borrow against reported usage, as the limits on weak traffic do | Not built. It passes up to twice a limit until the reports arrive, and a budget promises a burst of 1 s. |
| A weight per budget and site | Not built. A budget's cache line is full, and a share may only grow after another has shrunk, which needs a lease per budget. |
| **Move tokens: the lender charges its own bucket, and the borrower cancels as much debt** | Chosen. The bound holds under any loss, and the ranks and the packet path stay as they are. |

Each filter asks one remote filter every 20 ms, so the messages per filter do not depend on the cluster's size. A grant is a third of the difference in debt,
because four requests are in flight at 60 ms, and tokens that reach a bucket without debt are wasted. On a simulated clock, with nine filters 60 ms apart and a budget
of 1,000, over 99% of 800 flows per second at one site are admitted, and a flood there gets the whole budget within 5%. Two flooded sites divide a third one's spare
tokens by who asks first, which gave them 344 and 423 flows per second.

Server indexes differ between filters, because they follow each process's history of rule sets, so messages name a budget by address and port.

## Results

`three-sites` at full size (commit 5e998df, 32 cores, one run) had no violation, drop or disconnection with 25 million sessions and 20 Mpps, and a propagation of at most 202 ms.
It missed its bound on the pause in new sessions, with 1,006 ms. The first guess was the view change after a cut. Once the report gave the pause's time, two more runs
(873 and 989 ms) showed it when a site **returned**: TCP delivered its filters' polls from before the cut, which claimed readiness, and the log window then waited for those
filters for 1 s. The insert gate already distrusted the first polls after a silence, and the window now does too. On a simulated clock that shortens the wait from 1,040 ms to
under 150 ms. `three-sites-small` never fills the window, so it could not show this. One full-size run with the fix (commit 067abc1e, seed 30012) paused for 489 ms, during a view change at 60 ms.
Its ticks took about 300 to 320 ms between faults, which is at or above the 306 ms that P5's bound allows; the run is too short to check expiry.

The other large scenarios failed in the same two series, each on an idle 32-core virtual machine:

| Scenario | Commit a281da57 | Commit 067abc1e |
|---|---|---|
| `scale-changes` | Timeouts of 26 s: 830,000 changes per second, and 3 joins failed after the crash | Timeouts of 22 s: 710,000, without a violation. Ticks took 277 to 1,220 ms, and then stopped for 18 s. |
| `scale-active-sessions`, with its whole mirror | 727,000 changes per second; late sessions from 24 s of the ramp | 726,000; late sessions from 21 s, and no tick for 12 s |
| `scale-sessions` | Not run | 2,000 violations of P1 from 11 s of the ramp, and 364 of P4. A tracker's summaries took up to 674 ms. |

The timeouts of `scale-changes` were shortened on the guess that late ticks let keepalives go without a refresh. That was the effect and not the cause: the refreshes that are due do not
get through, so the ticks wait. The rates are close to the pace of a congested log, 500,000 refreshes per second plus the joins, but the cause was [the log's window](primary-cost.md#the-clocks-stops-in-scale-changes).
Commit 5e998df passed `scale-changes` and `scale-sessions` on another machine. In three alternating runs of `scale-changes` with timeouts of 26 s, f719d86 reached 1.25, 0.85 and 1.25 million changes per
second, and passed once. Commit c1e3700 reached 0.87, 0.81 and 0.87 million, without a violation. So the low rate is older than these commits, and may have become commoner. `scale-sessions` was not compared.

## Routers that the nodes cannot see

Two faults had one cause: silence was taken for absence.

**A router that only cut-off nodes reach** looked like one that is off. The gate now takes the routers from the filters' cluster files, not from anybody's sessions.
The price is that joins wait while a router and a filter are both dead.

**A filter that is behind** came into use when the others were only cut off from the nodes. No declared state tells that from their death, which needs the opposite.

| Option | Result |
|---|---|
| Stay out while any filter is silent | Rejected. One crash then drops every session until the filter has caught up. |
| A third tier of routes | Exact, but needs a third address for each filter and new router configuration |
| A packet with a TTL of 1, and the router's ICMP answer | Linux limits those to about one per second; the answer is needed every 100 ms |
| Inbound packets in the mirror as evidence | A mirror before the filters has them anyway |
| **A query through the router's tunnel to the shared address** | Chosen. It needs no configuration, and its failure only restores the earlier behaviour. |
