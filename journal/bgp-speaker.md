# The nodes' BGP speaker

## Problem

Routers learned the nodes' health only from static routes that BFD tracks, which Debian's FRR 8.4 lacks. The trackers also needed a way to announce
FlowSpec rules, diversions and blackhole routes. The speaker had to be an existing one, and so a second process, which outlives a hung node.

## Keeping a hung node's route away

BFD ends the BGP session within 60 ms. But neither BIRD 2.0.12 nor FRR 8.4 refuses a new session while BFD is down, so a speaker that still has
the route would announce it again. Only the last option was built.

| Option | Why not |
|---|---|
| BIRD's `disable after error` | It needs a notification, and a router may just close the connection |
| `configure timeout` as a lease | It returns to the previous configuration, which after a renewal has the route too |
| A watchdog that kills BIRD | It races with BIRD's connect delay of about 1 s, and that delay then applies to every recovery |
| ExaBGP, fed by a pipe | The same race, and a Python process per node |
| **The node relays the TCP connection** | Chosen. BIRD listens on loopback, and no byte passes while the node hangs. It takes about 80 lines, and excludes BIRD's TCP-MD5. |

## Keeping the protocol's view of routers true

Drains, upgrades and expiry take "BFD is up" to mean "this router has my route". A BGP session can come up seconds after BFD, so the node enables BFD only
once BGP is established, and announces only while BFD is up. FRR logged the update 0 to 5 ms after the BFD state. The other order, BFD first, would deadlock with a router
that starts BFD only for an established session. One session per address, instead of one whose preference changes, keeps the two BFD sessions meaningful.

## Measurements

One machine, namespaces, 20 ms times 3. A filter gets SIGSTOP for 0.4 s, and `ip monitor` gives the times.

| Router | Route removed, 7 pauses | Route back after the first pause |
|---|---|---|
| BIRD, static routes | 45 to 61 ms | 7 ms |
| BIRD, BGP | 45 to 57 ms | 103 ms |
| FRR, BGP | 113 to 125 ms | 150 ms |

Later pauses meet the [back-off for withdrawals](../docs/protocol.md#health). After a restart, FRR took up to 1 s to accept the new process's BFD session.
Static routes are therefore kept as `health_routes = "static"`.

A new set reaches a BIRD router in 0.5 to 1.2 ms for one route and one FlowSpec rule, 22 to 23 ms for 1,024 of each, and 200 to 220 ms for 10,000 (3 runs each). The node rewrites
BIRD's whole configuration each time, in a memfd, so that a slow disk cannot delay a route. BIRD uses 5 MB. Without `TCP_QUICKACK` on the relay, the IPv6 update
followed the IPv4 one by 40 to 45 ms. A stopped BIRD lost its route after 8.9 s, and the route was back after 14.4 s.

## What the routers needed

| Finding | Answer |
|---|---|
| BIRD resolves a recursive next hop by the best route only, and merges paths only for the kernel. An IPv6 static route cannot follow an IPv4 BFD session. | Routed filters behind BIRD need static routes, and IPv4 prefixes. The command refuses the rest. |
| BIRD resolves a BGP next hop before the import filter | A diversion carries the filters' address, and a table of its own resolves that to the tunnel or to the filters |
| FRR adds no-export to a route with the blackhole community | The import replaces the community, and the export restores it |
| FRR's route-map optimization made a prefix list miss every FlowSpec rule | It is off for that map |
| FRR never withdrew routes that ended within its coalescing time after an upstream session began | `coalesce-time 0` |
| With a `table-map`, to keep blackholes out of the kernel, diversion routes stayed inactive in 2 of 4 runs. It seems to reinstall them together with the route that resolves them. | Distance 255 instead. The recursive default route had no gap in 240 session resets. |
| On-demand prefixes | A `throw` route in the diversion table, so the policy rules are the same for all prefixes |

The script `tunnels` stays one file, whose settings the command replaces, so its logic is written once for both daemons. It started one process per rule: with 1,000 prefixes and two uplinks,
`create` took 7 s and `divert` 31 s. In batches they take 0.5 s and 0.8 s, and writing the files 0.06 s.

By default, FRR 8.4's zebra deletes an IPv6 route before it adds the changed one, and the drain test lost an IPv6 packet in about one run of ten.
`ip -6 monitor route` showed 12 deletions during three drains. With `--v6-rr-semantics` the diverted table had none. The option exists only on the
command line, so the generated file can only name it.

In one of 40 runs with FRR, a filter's second session never opened, and the node logged no failed attempt. So its first connection probably got no answer
while FRR was loading its configuration. A session that has not opened within 5 s is now closed and tried again. With that, 49 of 49 runs passed, and all 12 sessions
opened after a listener had accepted their first connections and stayed silent.
