# exports-3: a rollback cannot replace a node whose packet worker hangs

**Found by:** a model tester (exports).

**Symptom:** A worker of an upgraded filter or tracker hangs, and the node reports `down`. `upgrade --rollback` drains and stops it, but the process never exits. The command
exits with 1 after `--timeout` and another 60 s, and `--resume` after 120 s. The other nodes keep the new build. The rollback succeeds if the whole process or its
replication thread hangs. In release 0.1.0 the rollback refuses to start beside that node.

**Cause:** `WorkerPool::stop_workers` joins the worker without a timeout, while `/v1/status` still answers. `NodeRestarter` kills only an unreachable process, and the manual
gives restart commands the same rule. The systemd units have no stop timeout.

**Fix:** A stopping node waits 5 s for each worker, then logs an error and exits with 1, which the others treat as a crash. A stop that is refused still waits.
The fix is in the node, so it serves `up` and restart commands alike, but only if the hung build has it.
Hung disk threads are [skips-4](skips-4-hung-disk-thread-blocks-a-stop.md) and [options-4](options-4-other-disk-threads-block-a-stop.md).

**Test:** `test_a_rollback_restores_a_node_whose_worker_hangs`.
