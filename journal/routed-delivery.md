# Routed delivery

## Problem

Filters accepted only VXLAN. An operator who pointed plain ECMP routes at them got 0 of 400 packets through, and many hardware
routers have no routed VXLAN interface.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does the pipeline read a plain frame? | The port writes a VXLAN header into the headroom that AF_XDP leaves, and skips it when it sends. That is one 8-byte store, and nothing above the port knows the difference. | A second offset in the parser, the challenges, the fragment buffer, the query cache and the samples |
| Which frames does XDP take? | Those for the interface's MAC address whose IP destination is not an address of the machine, as a router decides | The protected prefixes: the map would have to change with each rule set, and a packet to an unlisted prefix would vanish in the kernel instead of being counted. `bpf_fib_lookup` needs forwarding on, which would let the kernel pass a flood while the node is stopped. |
| Where do accepted packets go? | To the MAC address of the `next_hop` of the router that sent them, as in a tunnel | A key `output_gateway` for each node. It repeats an address, and with two routers one of them becomes a single point of failure, which [declared return paths](return-path.md) had removed. |
| Which router sent a frame? | The one whose ARP entry has the frame's source address. With one next hop the answer is not needed, and nothing is checked. | Checking always: a router that sends from another MAC address than it answers ARP with, as in an MLAG pair, would lose all traffic. |
| What if AF_XDP cannot be bound? | The node refuses to start, or is `down` | A packet socket as a fallback. It runs after GRO, so it would get merged TCP segments that cannot be sent again. |
| More workers than queues | They share a transmit ring under a mutex | The same fallback |
| TTL | Unchanged. The router decrements it twice, which ends any loop, so `traceroute` shows the router twice and the filter never. | Decrementing: the filter would have to send ICMP errors, which a flood could reflect. |

The workers' frames bypass the kernel, so it would never verify its ARP entries. A thread sends each gateway an empty datagram per
second, and reads the entries, the carriers and the local addresses every 50 ms. `NTF_USE` needs no datagram, but removes the
permanent flag of an operator's static entry.

A filter that is behind sends its query for other filters as a plain frame to the router, because its own kernel would deliver the shared address
locally. The test of that query in `test_link_faults.py` passed once by hand with FRR and routed filters, with BGP exempt from its cut.

## Speed

`bench/run --only per-packet`, with a million sessions and 100,000 in conntrack, on a busy machine. Mpps per core: the median and the range of three alternating runs.

| Work | conntrack | AF_XDP with VXLAN | Routed |
|---|---|---|---|
| Drop | 0.99 (0.82 to 0.99) | 1.14 (1.05 to 1.19) | 1.19 (1.16 to 1.27) |
| Forward | 0.62 (0.59 to 0.65) | 0.69 (0.55 to 0.73) | 0.71 (0.41 to 0.72) |

So the look-up of local addresses costs no more than the tunnel's headers did. Both are bound by [veth's copies](per-packet-path.md#the-limit).

## Limits

Bonds and VLAN interfaces have no AF_XDP, and frames above 1,792 bytes would need its multi-buffer mode. Only veth in copy mode was tested.
