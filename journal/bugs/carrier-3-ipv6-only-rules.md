# With only IPv6 prefixes, filters stayed with a `next_hop` without BIRD

**Found by:** a model tester (carrier).

**Symptom:** BIRD held the route to the servers and stopped. All traffic was lost, although the other router worked.

**Cause:** A probe that showed only a working tunnel overrode BFD.

**Fix:** That probe is gone, so BFD decides. See [carrier-1](carrier-1-router-in-a-user-namespace.md), which has the cost.

**Test:** `test_stopping_bird_on_the_next_hop_moves_the_traffic_without_an_ipv4_prefix` in `tests/interop/test_link_faults.py`.
