# A bridge as `server_interface` mirrored all switched traffic

**Found by:** a model tester (carrier).

**Symptom:** The trackers got 925 copies for 923 packets between two servers. Also, the interface could no longer join a bridge.

**Cause:** The macvlan device made it promiscuous, and held its receive handler.

**Fix:** The device is gone. See [carrier-1](carrier-1-router-in-a-user-namespace.md), which has the cost.

**Test:** `test_the_server_interface_is_not_promiscuous_and_can_join_a_bridge` in `tests/interop/test_router_side_effects.py`.
