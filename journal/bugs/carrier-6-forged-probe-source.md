# A forged probe got the router's address

**Found by:** a model tester (carrier).

**Symptom:** With the nodes' link in a protected prefix, 8 bytes of UDP from the Internet with a protected source arrived from the router's tunnel port.

**Cause:** The router rewrote the source of every packet that resembled a probe.

**Fix:** It rewrites nothing. See [carrier-1](carrier-1-router-in-a-user-namespace.md), which has the cost.

**Test:** `test_a_packet_that_resembles_a_probe_keeps_its_source` in `tests/interop/test_router_side_effects.py`.
