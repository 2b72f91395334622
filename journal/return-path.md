# The return path is declared

## Problem

With several routers, a filter sent all output to one of them, and chose it from BFD, send errors and forwarding probes. A router
that answered BFD but could not forward lost every router's traffic. Two topologies often gave the same signals, so each fix
exposed another wrong choice: 15 test cases were expected to fail.

## Options

| Option | Result |
|---|---|
| Return every packet to its sender | Built earlier and reverted: a router may have no path to the servers, or no mirror |
| More probes | They cannot see carrier, and depend on the nodes' firewall and `rp_filter` |
| `next_hop` per `[[router]]` | Chosen. It removed 391 lines of `src/` and added 263, the checks of `init` and `upgrade` included. |

A worker sends once per next hop of a batch, and defers the other routers' datagrams, so interleaved input still forms full batches.

## The upgrade

Commit 6a3d1eb refuses unknown keys. A plain key would keep its nodes from restarting during the upgrade, and would stop a rollback
on machines whose files `upgrade` cannot edit. A second file avoids that, but every copy and backup would have to know of it. So a line may start with
`#since-0.2.0 `, which only the new parser reads. `upgrade` prints such lines, and refuses a plain key while an old node runs.
It first recognized old nodes by their release number, which both builds shared at the time; it now looks for the new counter.

With two BIRD routers and 20 flows through both, an upgrade from 6a3d1eb and its rollback lost 0 of 63,220 packets, in one run.
