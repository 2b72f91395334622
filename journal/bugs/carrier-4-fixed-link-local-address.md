# `tunnels create` took a neighbour's address

**Found by:** a model tester (carrier).

**Symptom:** With the uplink's gateway at 169.254.0.5, the router's BGP connection went to the router itself.

**Cause:** The macvlan device `server-carrier` had that fixed address.

**Fix:** The device is gone. See [carrier-1](carrier-1-router-in-a-user-namespace.md), which has the cost.

**Test:** `test_create_adds_only_the_tunnels_and_the_ipv4_address_of_release_0_1_0` in `tests/interop/test_router_side_effects.py`.
