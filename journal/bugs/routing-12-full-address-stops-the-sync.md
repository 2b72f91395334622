# routing-12: one full address stopped the sync for all

**Found by:** a model tester (routing).

**Symptom:** With 512 servers at one address, the edit was refused, without the address, and no server was synced.

**Cause:** The planner did not know the limit of services per address.

**Fix:** It reserves room for the listed services, grants new ones while they fit, and names each server and address that lack ports.

**Test:** `test_a_full_address_stops_no_other_server`.
