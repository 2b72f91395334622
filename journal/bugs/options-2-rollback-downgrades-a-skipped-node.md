# options-2: a rollback downgrades a node whose build the upgrade did not change

**Found by:** a model tester (options). A regression of 622f6c4; release 0.1.0 keeps that node's build.

**Symptom:** An upgrade from build A to B skips filter-1. A second upgrade to B skips another filter, which already runs B, and `--resume` includes it.
`--rollback` then exits with 0 and puts both filters on A, and `up` starts later nodes with A. Without the second `--skip`, only filter-1 returns to A.

**Cause:** `make_missing_step` cannot distinguish a skipped node from an [added one](skips-1-rollback-keeps-an-added-node.md), so it gives both the previous build of an upgraded node.

**Fix:** The plan records the nodes that it skips, and these keep their own build as the previous one.

**Test:** `test_a_rollback_keeps_the_build_that_a_skipped_node_had_before_the_upgrade`.
