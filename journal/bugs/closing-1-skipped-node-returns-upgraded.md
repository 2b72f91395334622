# closing-1: a rollback does not restore a skipped node that returned with the new build

**Found by:** a model tester (closing). A regression of 7cd7767; 10a0999 restores the node. Release 0.1.0 exits with 0 and leaves it on the new build.

**Symptom:** An upgrade from build A to B skips a dead filter. Its machine returns with B installed, and `--resume` includes it.
`--rollback` with a restart command then stops at that filter with "restarted with build A, not B", and so does the next `--resume`, while the other
nodes still run B. `--resume --skip` with that filter's name restores them. Under `up`, the rollback exits with 0 and leaves the filter on B.
No packet was lost. The rollback restores every node if the machine returns with A, or without the first `--resume`.

**Cause:** The fix of [options-2](options-2-rollback-downgrades-a-skipped-node.md) records only the names of skipped nodes. `make_missing_step` takes the build that
such a node runs at the resume as its previous one, also if it got that build after the upgrade began.

**Fix:** The rollback did check every node, but against a wrong target. A previous build that was read after the upgrade began is now only an assumption.
Once the upgrade takes another node to that build, `infer_previous_builds` replaces it with that node's previous build. The plan records what each skipped node
reports at the start, and such a build is no assumption. For a skipped node that did not answer, neither is a build that another node ran then: in a site that already
ran both builds, it is unknown which of them the dead node had, and it keeps the one that it returned with.

**Cost:** An upgrade with `--skip` waits up to 2 s for the skipped nodes' status.

**Test:** `test_a_rollback_restores_a_skipped_node_that_returned_with_the_new_build` and `SkippedNodeReturnsToItsBuildFromBeforeTheUpgrade`.
