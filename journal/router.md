# The Linux router

## Problem

The lab's router is a model. Real clients had to pass through BIRD, kernel ECMP, `vxlan` devices and `tc mirred`, with a
configuration that can ship.

## ECMP behind a vxlan device

The device caches its route per CPU, so packets followed the CPU, not their flow. Real clients worked, and a check that
every tracker received some of the mirror passed, because different CPUs had cached different next hops. Sending 200
flows from one CPU over two next hops showed it:

| Device option | Packets by next hop |
|---|---|
| None | 201, 0 |
| `tos inherit`, the first guess | 201, 1 |
| `tos 0x48` | 104, 96 |

The test now sends from one CPU too.

## Other findings

- Admission would hide a lost session, so the tests close every service before the faults.
- On a machine with a load average near 150, the router briefly had no route to any filter, most likely because BIRD or
  the nodes missed the 60 ms detection time. On reserved cores, `ip monitor route` showed exactly one next hop leaving
  and returning for each kill and each drain. BIRD now runs at a raised priority.

## Diversion by rule or by mark

The kernel checks a reply's source with the same look-up that diverts the request, so a strict `rp_filter` drops the servers' replies.

| Option | After `nft flush ruleset`, which Debian's nftables service runs |
|---|---|
| Divert by an nftables mark | Every filter is bypassed |
| Exempt replies by an nftables mark | Every reply is dropped |
| A `tc` mark | Nothing changes, but the test kernel lacks `skbedit` |
| Plain rules, with the strict check repeated in nftables | The check is loose |

Without nftables the two look-ups have equal inputs, so no mark can be safe in both directions. The plain rules stay, although the first
option would have deleted about 60 lines. The repeated check runs after the kernel's TTL and MTU checks, so a set of address pairs suppresses their ICMP
errors. Dropping before routing instead would break bridged traffic, and servers that an `iif` rule routes.

## systemd-networkd

It deletes foreign rules and routes, except those of protocol `kernel`, which the script now uses. That alone turned a bypass into an
outage: networkd also deleted BIRD's routes to the nodes, and 0 of 20 packets reached an open port 3 s later, because BIRD scans
once a minute by default. With `scan time 1` the routes returned after 0.3 s. BIRD cannot set their protocol, so only `networkd.conf` avoids that gap.
