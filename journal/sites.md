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

Expiry could wait for a withdrawn site as it does for a lost tracker. At 82,000 joins per second the table would then be full within minutes, which stops
new sessions everywhere. So it waits only at sites that are announced.

The simulator models the anycast as one router. Its first 100 seeds found that a returning filter that needed a snapshot stayed in use beside another site's
`degraded` filters: only a filter with the same routers counted as its replacement. They also showed all nodes of a returning site loading from other sites,
because the rule for waiting needed the primary's reply, which came last.

Six later seeds showed lapses and stalls, four of them without a fault. The cause was in the model: it counts bytes in flight against a socket buffer of 256 bytes, which
stalls any stream at 60 ms. The site scenarios now use 64 KB.

## Delays

Declaring 60 ms for every link would blunt the flow control on short ones, so each node takes the minimum round trip of its polls per site over 2 to 4 s.
Only timeouts that affect speed grow by it. The lease of 120 ms does not, because P1 rests on it.

The site is read from the roster's descriptor, which release 0.1.0 already stores as opaque JSON, so no format changes.

## Results

`three-sites` at full size (commit 5e998df, 32 cores, one run) had no violation, drop or disconnection with 25 million sessions and 20 Mpps, and a propagation of at most 202 ms.
It missed its bound on the pause in new sessions, with 1,006 ms, just after the farthest site was cut off. The cause is not known.

One of 900 simulated runs, seed 5568 of `--sites`, took over 250 ms from a submission to its establishment without a fault. Its chunks of 128 bytes leave the log window
4 entries per round trip, which is the probable cause.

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
