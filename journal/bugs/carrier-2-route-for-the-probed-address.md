# A route for one address moved all output off a working `next_hop`

**Found by:** a model tester (carrier).

**Symptom:** A blackhole route for 198.51.100.170, or a subnet with that address on a second interface, moved every filter to the other router.
Whatever only `next_hop` reached was lost: 863 of 863 packets.

**Cause:** Filters took the probes of one address per IPv4 prefix as evidence about all servers.

**Fix:** No probe result moves output off a `next_hop` that answers BFD.
See [carrier-1](carrier-1-router-in-a-user-namespace.md), which has the cost.

**Test:** `test_a_route_for_the_source_of_the_probes_moves_no_traffic` in `tests/interop/test_link_faults.py`.
