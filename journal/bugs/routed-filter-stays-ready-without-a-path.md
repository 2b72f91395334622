# A routed filter stays ready although it cannot carry some packets

**Found by** a model tester.

| Trigger | Effect | Cause | State |
|---|---|---|---|
| The MAC address changes | 35 to 40% of the IPv6 sessions lost every packet for 27 s | No neighbour advertisement | Fixed: the package sets `ndisc_notify`. The tester's case then delivers 60 of 60. |
| The path behind `output_interface` fails with its carrier up | Its sessions lose packets for 15 s | `RoutedLink` trusts the kernel's ARP entry | Open. It needs ARP requests of its own, or BFD on that link. |
| The MTU is 1,400 | Larger packets are lost | The MTU check covers only tunnels | Open |
| The `ipv6_address` is lost | It is still announced. Linux skips the failed next hop, and lost 2 packets. | Nothing checks it | Open. A withdrawal would stop IPv4 too, at every filter after a switch's restart, so only that announcement should end. |

**Test.** `test_filter_that_cannot_carry_its_sessions_withdraws` is expected to fail for the three open triggers.
