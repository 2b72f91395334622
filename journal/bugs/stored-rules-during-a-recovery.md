# Open: degraded filters keep an older rule set during a recovery

**Found by:** a model tester, in a [record check](../record-check-7e67627.md).

**Symptom:** Two filters had missed three sets. They reached two restarted holders, but ran the old set for 5 s, until the recovery ended.

**Cause:** A filter took a set only from a node that ran it, and a restarted node runs none until a view starts.

**Tried and reverted (a3ff8f41):** Without a primary, a filter also took the set on the disk of a node that ran none. No node can tell whether that set was ever activated, so
[a failed push became active without a quorum](filters-activate-a-pending-set-without-a-quorum.md). A fix needs the activation recorded on disk.

**Test:** `DegradedFilterTakesTheSetOfARestartedHolderWhileTheRecoveryWaits` is expected to fail.
