# routing-14: an ARP flush at a routed filter loses session packets (open)

**Found by:** a model tester (routing).

**Symptom:** `ip neigh flush all` at a routed filter loses session packets for about 50 ms.

**Cause:** Not confirmed. A filter withdraws from a router whose next hop has no ARP entry, and presumably cannot send until the entry returns.

**Test:** Expected to fail: `test_an_arp_flush_at_a_routed_filter_loses_no_packet`.
