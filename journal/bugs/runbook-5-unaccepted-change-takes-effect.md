# runbook-5: a change that was "not accepted" took effect

**Found by:** a model tester (procedures).

**Symptom:** A rule change failed with 503 and "the primary has not accepted this change". It took effect when the quorum returned at once (2 of 2 runs).

**Cause:** The primary keeps the job for 500 ms. The status 503 allows that, but the message read like a refusal.

**Fix:** The message says that the change may still take effect.

**Test:** `tests/unit/replication/quorum_message_test.cpp` checks the message.
