# Degraded filters kept an older rule set during a recovery

**Found by:** a model tester, in a [record check](../record-check-7e67627.md).

**Symptom:** Two filters had missed three sets. They reached two restarted holders, but ran the old set for 5 s, until the recovery ended.

**Cause:** A filter took a set only from a node that ran it, and a restarted node runs none until a view starts.

**Fix:** Without a primary, a filter also takes the set on the disk of a node that runs none. The next primary activates that set too. One from a view before that of the filter's own set is
ignored, because a forced recovery may have given it up.

**Test:** `DegradedFilterTakesTheSetOfARestartedHolderWhileTheRecoveryWaits`. The tester's case was not rerun.

**Cost:** A running filter may now run an accepted set before its activation, as a restarted one already could.
