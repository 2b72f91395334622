# exports-1: a rollback does not restore a dead node that its plan lacks

**Found by:** a model tester (exports).

**Symptom:** A node is added after an upgrade, and the new build crashes or hangs there. `upgrade --rollback` exits with 1, "the cluster is unhealthy", and restores
no node. The same happens if a build crashes at the first filter and the next upgrade has `--skip` for it, as its error advises. `--resume` and `--rollback --binary` fail too.
`--resume --skip` restores the others, but under `up` that filter keeps the crashing program. Release 0.1.0 also fails.

**Cause:** In a rollback, `make_missing_step` marks the node as done. `reconcile_plan` makes it due only if it reports another build, and an unreachable node reports none.

**Fix:** In a rollback, a node without a step is due unless it reports the target build. A machine that stays dead still needs `--skip`.

**Test:** `test_a_rollback_restores_a_hung_node_that_was_added_after_the_upgrade`.
