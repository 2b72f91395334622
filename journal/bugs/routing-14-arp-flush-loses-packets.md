# routing-14: an ARP flush at a routed filter lost session packets

**Found by:** a model tester (routing).

**Symptom:** `ip neigh flush all` at a routed filter lost session packets for about 50 ms.

**Cause:** The poll that found no entry sent a probe, and declared the next hop failed at once, until the next poll.

**Fix:** The last address stays in use until the entry has been missing for 0.2 s.

**Test:** `test_an_arp_flush_at_a_routed_filter_loses_no_packet`.

**Cost:** The withdrawal from a next hop that has stopped answering ARP comes 0.2 s later, after the seconds that the kernel takes to notice.
