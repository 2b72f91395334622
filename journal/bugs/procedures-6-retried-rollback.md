# procedures-6: The retry of an applied rollback got 404

**Found by:** a model tester (operator's tools).

**Symptom:** A retry with the same `request_id` failed at a node that lacked the earlier version.

**Cause:** The node looked for the set to restore before the request id was checked.

**Fix:** If its log has the request id, the node skips that search, and the primary answers from the record.

**Test:** `test_a_retried_rollback_needs_no_history`.
