# The loop guard dropped packets that the operator routed over the uplink

**Found by:** a model tester (loops).

**Symptom:** Without any fault, sessions lost their packets if an `iif` or `dport` policy rule, or ECMP, routed a server over the uplink.
A regression of [routes-1](routes-1-loop-without-carrier.md).

**Cause:** The guard took any difference between the look-up of nftables and the real one for a lost carrier. That look-up has neither the input
interface nor the ports.

**Fix:** The guard is gone; see [loops-2](loops-2-loop-over-another-interface.md), which also has the cost.

**Test:** `test_filter_output_follows_a_server_route_over_the_uplink` in `tests/interop/test_router_faults.py`.
