# branches-1: a recovery overlooks a readmission under a newer roster

**Found by:** a model tester (branches).

**Symptom:** Three voters, of which B is lost, and three filters. The primary C appends the removal of filter 3, and is cut off with filters 2 and 3 before A's
acknowledgement arrives. A readmits B beside filter 1, and establishes 200 sessions. A then restarts with an empty disk on C's side.
Filter 2 becomes `ready`, and drops all 200 until the partition ends (4 of 4 runs in which A applied the removal).
It stays unready if the removal was acknowledged, or if A keeps its disk.

**Cause:** Commit 3a33f92. One of the new roster's two filters need not be among two of the old roster's three. Before that commit, the readmission waited.

**Fix:** `ViewState::holds_every_commit` is false while the uncommitted tail has a `SetRoster`.

**Test:** `PrimaryWithAnUnacknowledgedRosterChangeAwaitsTheThirdVoter`.
