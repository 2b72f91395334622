# Connections that closed during a tracker's pause stayed counted

**Found by:** a model tester, on commit f719d86.

**Symptom:** With `source_max_connections = 1`, 12 of 30 addresses without a connection were refused until their sessions expired.

**Cause:** The notices of their FINs went to the interim owner.

**Fix:** A tracker forgets all connections after a stall and at any change of the usable trackers.

**Test:** `ForgetsConnectionsAfterAStallOrAChangeOfTrackers`.

**Cost:** After a tracker fault, every source may open its limit once more.
