# What the routing and connector pages promise

Listed by a model tester, from the manual of ba3ddb77. Each line can be checked from outside. The verdicts are for that commit, with 3 trackers and 3 filters in
network namespaces behind BIRD 2.0.12 or FRR 8.4.4, and a mock panel.

| Id | Promise | Source | Verdict |
|---|---|---|---|
| B1 | A router has a node's first route only while the node is `ready`, and its second only while it is `ready` or `degraded` | docs/bgp.md | Not checked beyond B2 and B3 |
| B2 | A drain, a resume and a rolling upgrade under BGP health lose no packet of a session | docs/bgp.md | Held: 0 of 143,454 packets lost in 64 rounds of drains, and none in the upgrades of U1 |
| B3 | A crashed or hung node loses both routes by BFD, and its BIRD does not open the sessions again | docs/bgp.md | The loss stayed within BFD's time in 6 of 6 kills and pauses behind FRR; reopening was not checked |
| B4 | A node whose BIRD exits withdraws, starts another after 0.5 s, and gets its routes back | docs/bgp.md | Held for the routes' return: 7 of 7 kills, no packet lost; the 0.5 s was not timed |
| B5 | A node whose BIRD hangs loses its routes after at most 9 s, and replaces that BIRD | docs/bgp.md | No packet lost in 7 of 7 pauses of 12 s; the times were not measured |
| B6 | `status` and `seawall_bgp_sessions_down` report a missing session | docs/bgp.md | `status` held in 2 of 2 runs; the metric was not checked |
| B7 | The router passes blackhole routes and FlowSpec rules to each provider and installs neither; it exports no health route or diversion | docs/bgp.md | **Broken** behind FRR: a rule with three port ranges, or for ICMP, resets every tracker's session (7 of 20 rule forms, 2 of 2 floods). BIRD passed 20 of 20 forms. |
| B8 | The router applies a diversion only to packets from an uplink, and accepts announcements only inside the protected prefixes | docs/bgp.md | Not checked |
| D1 | A routed filter returns accepted IPv4 and IPv6 packets unchanged, to the router that sent them | docs/packet-ports.md | Delivery held behind FRR: 0 of 36,190 packets lost with full-size and fragmented datagrams; their headers were not compared |
| D2 | A routed filter is `down` while an interface has no carrier, and withdraws from a router whose next hop has no ARP entry | docs/packet-ports.md | The loss ended within BFD's time in 3 of 3 link failures. An ARP flush loses packets for about 50 ms (3 of 3). |
| D3 | A routed filter leaves packets for the machine's own addresses to the kernel | docs/packet-ports.md | Held: 3 of 3 addresses added later |
| R1 | `router-config` writes files that BIRD 2 or FRR 8.4 loads, for each supported combination, and refuses the others | docs/router.md | Held for the 5 combinations that were run; the refusals were not checked |
| R2 | While no filter runs or the daemon is stopped, diverted traffic is dropped, not passed | docs/router.md | **Broken** for on-demand addresses at routed filters: they pass unfiltered, with BIRD until a filter returns (2 of 2), and with FRR for about 0.1 s (2 of 2; also in 2 of 12 rounds of drains) |
| R3 | `tunnels restore` routes around the filters; `create` and `divert` may be repeated on a live site | docs/router.md | The repetition held in 4 of 4 runs; `restore` was not checked |
| U1 | A diversion on demand and its end cost no session a packet | docs/upstream.md | Held in the generated set-up: 0 of 509,029 packets lost in 672 diversions and 58 steps with and without faults. **Broken** behind an FRR that learns the prefix by eBGP: its diversion withdraws it from the transit (3 of 3). |
| U2 | A flood above the thresholds diverts its address within about 2 s, and only that address | docs/upstream.md | Not checked |
| U3 | `seawall divert` diverts an address or a prefix until its end, and `upstream withdraw` ends any announcement | docs/upstream.md | **Broken**: a prefix that contains an `always` prefix is not diverted (2 of 2), nor one that FRR originates (2 of 2); with a route learned by eBGP, FRR keeps a withdrawn diversion (5 of 5) |
| U4 | A rule with a destination, or a customer rule, diverts what it names for as long as it lasts | docs/upstream.md | **Broken** for a prefix that contains an `always` prefix (2 of 2), and by the resets of B7 (2 of 2) |
| U5 | A block or kick for every server diverts each address at which it matches a session | docs/upstream.md | **Broken** for a block with a `length` (2 of 2); held without one (1 of 1) |
| U6 | A FlowSpec rule is announced only in `enforce` mode, and matches no session, no `allow` rule and no service's port, except as a last resort | docs/upstream.md | **Broken** while a tracker reaches only the router: its ended rule discards a new service's packets (2 of 2) |
| U7 | The voters narrow or end a rule within about 50 ms of a new session that it matches, and after a new rule set | docs/upstream.md | A rule with a rate was narrowed (1 of 1). A discarding rule ends instead, and its flood returns (2 of 2). |
| U8 | A rule for later fragments spares every session that has sent a fragment, and is narrowed about 350 ms after a session's first fragment | docs/upstream.md | **Broken** at a diverted address: a discarding rule is never narrowed, and the session loses every fragmented datagram (3 of 3) |
| U9 | A blackhole needs `blackhole = true`, and is for one address | docs/upstream.md | Not checked |
| U10 | Announcements and withdrawals outlast a crash or an upgrade of any tracker, and need no quorum | docs/upstream.md | Held while another tracker survives (4 runs). **Broken** by a crash of all reachable trackers within a second of the reply (3 of 3 withdrawals, 6 of 8 diversions), and by a voter with older rules (2 of 2). |
| U11 | `upstream list` shows what is announced, and what could not be and why | docs/upstream.md | **Broken** in the cases of B7, U3 and U6 |
| U12 | A dry run changes nothing, and every command may be repeated | docs/upstream.md | Not checked |
| S1 | A sync is one atomic edit, and a run that finds no difference makes no version | docs/pterodactyl.md | An unchanged run made no version in 4 of 4; atomicity was not checked |
| S2 | A server's customer rules outlast a rename or a transfer, and end only with a change of owner | docs/pterodactyl.md | **Broken** by overlapping runs, which restore a former owner (2 of 2), and in the cases of S4 and S7 |
| S3 | A sync changes no server outside its own names | docs/pterodactyl.md | Not checked |
| S4 | A port that another server or a node has stays with that one | docs/pterodactyl.md | **Broken**: an older server of the panel takes a newer one's port (2 of 2) |
| S5 | Limits, profiles and timeouts that the operator gives a synced server stay | docs/pterodactyl.md | **Broken** for a node's host services, a server with two addresses, an egg with `--profile`, and a changed port (2 of 2 each) |
| S6 | A failed or incomplete reply changes nothing | docs/pterodactyl.md | Not checked |
| S7 | A server is removed only after the panel, asked for that one, answers that it has none | docs/pterodactyl.md | **Broken** for a server without a protected address (2 of 2), and by overlapping runs (2 of 2) |
