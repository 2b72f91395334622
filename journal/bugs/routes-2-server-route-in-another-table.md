# No probe returned if the servers' route was outside the main table

**Found by:** a model tester (routes).

**Symptom:** `next_hop` had the servers' route in table 50. When its BIRD stopped, filters moved to a router without a path to the servers, and 99%
was lost. A regression of [probes-3](probes-3-server-link-without-carrier.md).

**Cause:** The reverse path check of a probe searched the main table, and then met an `unreachable` rule of priority 2.

**Tried and withdrawn:** That rule got priority 32765, directly before the main table's rule, so the operator's rules apply and the main table's default route does not.

**Cost of that attempt:** A default route that an operator's rule selects passes the check without carrier, like the covering route of
[routes-3](routes-3-gaps-in-the-router-faults.md). A table that is searched only after the main table still returns no probe.

**Test:** `test_a_probe_returns_if_the_server_route_is_in_another_table` in `tests/interop/test_router_faults.py` is expected to fail.

**State:** The reverse path check was removed ([loops-2](loops-2-loop-over-another-interface.md)), so a probe returns with the route in any table.
It also returns without carrier, which the test forbids: that is [probes-3](probes-3-server-link-without-carrier.md).
