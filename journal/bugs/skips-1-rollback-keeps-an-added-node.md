# skips-1: after `--resume`, a rollback leaves an added node on the new build

**Found by:** a model tester (skips). Release 0.1.0 passes; the code came with 4cfbb0e.

**Symptom:** A node is added after an upgrade and starts with the new build. After `upgrade --resume`, `upgrade --rollback` exits with 0, but that node keeps
the new build. Under `up`, nodes that are added later start with it too. With a restart command, the rollback
instead stops at that node, because it expects the new build there. Without `--resume`, all get the old build.

**Cause:** `make_missing_step` records the running build, which is the target, as the node's previous build. That step is the first of the rollback, so
`select_default_binary` takes its program.

**Fix:** A node that joins the plan with an upgraded node's build gets the previous build of that node.

**Test:** `test_a_rollback_restores_a_node_that_was_added_before_a_resume`.
