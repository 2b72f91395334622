# prefixes-1: a refused stop blocks a forced upgrade

**Found by:** a model tester (prefixes), in the fix of [replicas-2](replicas-2-stops-break-a-quorum.md).

**Symptom:** One of 3 voters and one of 3 filters are dead. `seawall upgrade --force` skips both, drains the first filter, and times out with "still running its old
process" (2 of 2 runs). With 2 of 3 or 3 of 5 filters dead, the same happens at the first voter. With only the voter dead, the upgrade completes. This is a regression
of f957093, before which all three cases completed. Release 0.1.0 was tested in the first case, and completes it.

**Cause:** `check_stop` refuses the stop of a node that the insert quorum needs, but `needs_force` covers only the conditions of `check_drain`. The upgrade thus does not force that drain.

**Fix:** `--force` also applies to a node without which the ready nodes are no insert quorum. Without it, the stop waits and the upgrade times out.

**Test:** `test_a_forced_upgrade_restarts_a_node_of_the_insert_quorum`.
