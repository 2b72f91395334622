# exports-2: a rollback installs the rejected build on a node that was skipped

**Found by:** a model tester (exports).

**Symptom:** An upgrade from build A to B is interrupted after filter-1. An upgrade to C starts with `--skip filter-1`, and `--resume` then includes that filter.
`--rollback` exits with 0, but filter-1 runs B and the others A. Without `--skip`, all run A.

**Cause:** A new plan has no step for a skipped node, so `inherit_previous_builds` discards that node's previous build. `make_missing_step` later records the running one.

**Fix:** The new plan keeps a skipped step, with the previous build, for each omitted node that the unfinished plan has touched.

**Test:** `test_a_rollback_undoes_both_upgrades_of_a_node_that_the_second_one_skipped_at_first`, and
`UpgradePlanTest.SkippedNodeKeepsItsPreviousBuildAndGetsItsInitialBuildOnResume`.
