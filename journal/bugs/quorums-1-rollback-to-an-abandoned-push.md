# quorums-1: a rollback activates a push that the cluster had abandoned

**Found by:** a model tester (quorums).

**Symptom:** Only the primary and one filter receive a push, because the other nodes' bulk connections stall. That filter restarts, and both nodes then
crash. The others activate a second push. After the filter's return, `POST /v1/rules/rollback` there activates the first push, which was never
active, instead of the policy before the second (3 of 3 runs; 0 of 2 without the filter's restart). `rules history` lists the abandoned version too.

**Cause:** A restarted filter may run a set that was only accepted, and `ReplicaHost::activate_rules` adds it to the history. `find_previous_policy` takes
the newest entry below the last push, although the active change log has no record of it. That search dates from a271927. In release 0.1.0
the restarted filter did not run the set, so the case could not be set up.

**Fix:** The search skips an entry whose last change the active log lacks, unless that log may have evicted the record or began
later. An abandoned set stays in the history, because the filter did run it, and a rollback can name it.

**Tried and withdrawn:** A node answered 404 for such a set if another change had taken its number. That also hid the edits that an old disk had replaced
after a restore, so they could not be recovered, and two tests of `test_restore.py` failed. A reused number remains [epochs-3](epochs-3-reused-initial-version.md).

**Test:** `test_a_rollback_activates_no_abandoned_push`. It loses the set through failed writes and `cluster recover`, which needs no timing.
