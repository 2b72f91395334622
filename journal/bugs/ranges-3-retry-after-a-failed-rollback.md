# ranges-3: a retry after a failed rollback succeeds although nodes kept their build

**Found by:** a model tester (ranges).

**Symptom:** An upgrade installed a build on one node only, and its rollback failed at that node. The same upgrade command then exited with 0, with two
builds running. A further `--rollback` demanded the new build at that node, and failed when it ran the old one. Without the failed rollback, the retry exits with 1.

**Cause:** `choose_plan` inherits no builds from an unfinished rollback, so the retry counts as a plain restart.

**Fix:** If the nodes' builds differ, the new plan takes each `previous_build` from the target of the unfinished rollback. If they are equal,
that build is the one to return to.

**Test:** `test_retry_after_a_failed_rollback_fails_if_a_node_keeps_its_build`.
