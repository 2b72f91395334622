# Probes to a dead router blocked those to `next_hop`

**Found by:** a model tester (probes).

**Symptom:** With one of three routers off, filters left a `next_hop` without BIRD for a router with no path to the servers, and 45-49% was lost.

**Cause:** All routers shared one probe socket. Probes that waited for the dead router's ARP reply filled its send buffer.

**Fix:** Each router has its own socket. The tester's case loses 0 of 106,647.

**Cost:** One descriptor for each router.

**Test:** `test_probes_to_a_dead_router_block_none_to_the_next_hop` in `tests/interop/test_link_faults.py`.
