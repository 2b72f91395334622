# A starved tracker kept its mirror

**Found by:** a model tester.

**Symptom:** A backup with 8% of a core stayed `ready` while its mirror queue was 2 s old, and joins took 5 s.

**Cause:** Trackers reported no backlog, because one may be the only receiver of a mirror.

**Fix:** The rule for slow filters applies to trackers, from a backlog of 250 ms. The configuration says which mirrors do not follow BFD, and those trackers stay.

**Test:** `StarvedTrackerGivesUpItsMirrorAndItsFlows`, `TrackerKeepsAMirrorThatNoOtherWouldReceive`.

**Cost:** Each withdrawal and return moves that tracker's flows to other owners.
