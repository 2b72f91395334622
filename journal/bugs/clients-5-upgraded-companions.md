# A drain doubles the limit on upgraded companion sessions (open)

**Found by:** a model tester (clients and connectors).

**Symptom:** 12 UDP flows at `mumble` get sessions before the TCP session exists, and 4 are then upgraded. After a tracker's drain,
8 are strong. Release 0.1.0 has the bug too.

**Cause:** `try_replace` reports no change of proof to the `SessionListener`, so `distribute_companions` misses upgrades. Only the
worker that upgraded a session counts it.

**Why it is open:** No fix has been attempted. `ChangeBuffer` could pass upgrades to `distribute_companions` through a new method of
the listener. They cannot be part of `added`, which also feeds the history and the count of joins.

**Test:** `test_upgraded_companions_count_at_another_tracker` is expected to fail.
