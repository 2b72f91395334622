# closing-2: a rollback does not restore a node that was added during an unfinished rollback

**Found by:** a model tester (closing), with a script of another (options). Not a regression: in release 0.1.0 the same rollback stops at its first node.

**Symptom:** A rollback from build B to A is interrupted, and a filter is added with B. An upgrade follows, and is rolled back. Under `up`, that rollback exits
with 0 and leaves the added filter on B and all other nodes on A. With a restart command it stops at that filter with "restarted with build A, not B".
No packet was lost. Without the added filter, every node returns to A.

**Cause:** The fix of [ranges-3](ranges-3-retry-after-a-failed-rollback.md) is incomplete. `list_unrestored_steps` covers only the nodes in the plan of the unfinished rollback.

**Fix:** Before a new plan inherits from an unfinished one, that plan gets steps for the nodes that it lacks, by the [same rule](closing-1-skipped-node-returns-upgraded.md)
as at `--resume`. A node that was added during an unfinished upgrade had the same bug. The fix has no cost.

**Test:** `test_a_rollback_restores_a_node_that_was_added_during_an_unfinished_rollback` and `NodeThatWasAddedDuringAnUnfinishedPlanInheritsThePreviousBuild`.
