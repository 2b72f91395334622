# A drain doubles the limit on upgraded companion sessions

**Found by:** a model tester (clients and connectors).

**Symptom:** 12 UDP flows at `mumble` get sessions before the TCP session exists, and 4 are then upgraded. After a tracker's drain,
8 are strong. Release 0.1.0 has the bug too.

**Cause:** `try_replace` reports no change of proof to the `SessionListener`, so `distribute_companions` misses upgrades. Only the
worker that upgraded a session counts it.

**Fix:** The table passes each session whose proof becomes strong to the listener's new `on_upgrades`, and a tracker gives the companion
sessions among them to all its workers. They cannot be part of `added`, which also feeds the history and the count of joins.

**Cost:** A tracker copies each upgraded entry once more.

**Test:** `test_upgraded_companions_count_at_another_tracker`.
