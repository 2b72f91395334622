# runbook-3: after a tracker's replacement, the history names another server's block

**Found by:** a model tester (procedures).

**Symptom:** A client's only session had expired, and a rule blocked all traffic to another server. `sessions history --client` named only the
timeout. After one tracker restarted with an empty disk, it also named that block, without a warning (2 of 2 runs).

**Cause:** A tracker that knows no session of the client lists the blocks of every server (`CauseFinder::add_block_rule`). The merge keeps
each tracker's causes, even if the others know the client's sessions. Release 0.1.0 lists no causes.

**Fix:** The tracker marks such a cause with `assumes_no_session`. If the final answer has sessions, the command removes the cause, unless a
tracker with sessions lists it too, or none of those could have recorded it.

**Cost:** One optional field in a tracker's reply.

**Tests:** `test_a_replaced_tracker_adds_no_block_of_another_server_to_the_history` and `RemovesABlockOnlyIfATrackerWithSessionsWouldHaveListedIt`.
