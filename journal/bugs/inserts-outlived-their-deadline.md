# Inserts outlived their deadline at the primary

**Found by:** a model tester, with 500,000 joins above the log's rate.

**Symptom:** The primary created sessions 34 s after their submission, and served no fresh join for 25 s.

**Cause:** A tracker gave up an insert after 3 s and submitted others, but the primary's queue kept it.

**Fix:** A submission carries its age, and the primary gives it up at the same deadline.

**Test:** `NoInsertIsSequencedAfterItsDeadline` in `tests/unit/replication/flow_control_test.cpp`.

**Cost:** 9 bytes per submission. The deadline at the primary is later by the time in transit.
