# The static mirror of a filter-only router held no expiry

**Found by:** a model tester (expiry-4).

**Symptom:** One router had BFD with all nodes. A second had `node_role = "filter"` and a static mirror to one tracker. With that tracker cut off or stopped, 0 of 200
busy sessions survived.

**Cause:** Trackers accept every router's copies, but the primary waited only for the routers that trackers list.

**Fix:** A missing tracker's packets have moved only if every router that any node of its site lists has a `ready` tracker.

**Test:** `RouterThatOnlyFiltersListHoldsExpiryForACutOffTracker` and `...ForAStoppedTracker` in `tests/unit/replication/fixed_mirror_test.cpp`.

**Cost:** The cluster file does not say whether a filter-only router mirrors. A site with one that does not also holds expiry until a missing tracker returns or is removed.
