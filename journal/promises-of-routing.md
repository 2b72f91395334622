# What the routing and connector pages promise

Listed by a model tester, from the manual of ba3ddb77. Each line can be checked from outside.

| Id | Promise | Source |
|---|---|---|
| B1 | A router has a node's first route only while the node is `ready`, and its second only while it is `ready` or `degraded` | docs/bgp.md |
| B2 | A drain, a resume and a rolling upgrade under BGP health lose no packet of a session | docs/bgp.md |
| B3 | A crashed or hung node loses both routes by BFD, and its BIRD does not open the sessions again | docs/bgp.md |
| B4 | A node whose BIRD exits withdraws, starts another after 0.5 s, and gets its routes back | docs/bgp.md |
| B5 | A node whose BIRD hangs loses its routes after at most 9 s, and replaces that BIRD | docs/bgp.md |
| B6 | `status` and `seawall_bgp_sessions_down` report a missing session | docs/bgp.md |
| B7 | The router passes blackhole routes and FlowSpec rules to each provider and installs neither; it exports no health route or diversion | docs/bgp.md |
| B8 | The router applies a diversion only to packets from an uplink, and accepts announcements only inside the protected prefixes | docs/bgp.md |
| D1 | A routed filter returns accepted IPv4 and IPv6 packets unchanged, to the router that sent them | docs/packet-ports.md |
| D2 | A routed filter is `down` while an interface has no carrier, and withdraws from a router whose next hop has no ARP entry | docs/packet-ports.md |
| D3 | A routed filter leaves packets for the machine's own addresses to the kernel | docs/packet-ports.md |
| R1 | `router-config` writes files that BIRD 2 or FRR 8.4 loads, for each supported combination, and refuses the others | docs/router.md |
| R2 | While no filter runs or the daemon is stopped, diverted traffic is dropped, not passed | docs/router.md |
| R3 | `tunnels restore` routes around the filters; `create` and `divert` may be repeated on a live site | docs/router.md |
| U1 | A diversion on demand and its end cost no session a packet | docs/upstream.md |
| U2 | A flood above the thresholds diverts its address within about 2 s, and only that address | docs/upstream.md |
| U3 | `seawall divert` diverts an address or a prefix until its end, and `upstream withdraw` ends any announcement | docs/upstream.md |
| U4 | A rule with a destination, or a customer rule, diverts what it names for as long as it lasts | docs/upstream.md |
| U5 | A block or kick for every server diverts each address at which it matches a session | docs/upstream.md |
| U6 | A FlowSpec rule is announced only in `enforce` mode, and matches no session, no `allow` rule and no service's port, except as a last resort | docs/upstream.md |
| U7 | The voters narrow or end a rule within about 50 ms of a new session that it matches, and after a new rule set | docs/upstream.md |
| U8 | A rule for later fragments spares every session that has sent a fragment, and is narrowed about 350 ms after a session's first fragment | docs/upstream.md |
| U9 | A blackhole needs `blackhole = true`, and is for one address | docs/upstream.md |
| U10 | Announcements and withdrawals outlast a crash or an upgrade of any tracker, and need no quorum | docs/upstream.md |
| U11 | `upstream list` shows what is announced, and what could not be and why | docs/upstream.md |
| U12 | A dry run changes nothing, and every command may be repeated | docs/upstream.md |
| S1 | A sync is one atomic edit, and a run that finds no difference makes no version | docs/pterodactyl.md |
| S2 | A server's customer rules outlast a rename or a transfer, and end only with a change of owner | docs/pterodactyl.md |
| S3 | A sync changes no server outside its own names | docs/pterodactyl.md |
| S4 | A port that another server or a node has stays with that one | docs/pterodactyl.md |
| S5 | Limits, profiles and timeouts that the operator gives a synced server stay | docs/pterodactyl.md |
| S6 | A failed or incomplete reply changes nothing | docs/pterodactyl.md |
| S7 | A server is removed only after the panel, asked for that one, answers that it has none | docs/pterodactyl.md |
