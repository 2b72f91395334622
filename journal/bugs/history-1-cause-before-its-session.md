# history-1: the history listed a limit before its session began

**Found by:** a model tester (history).

**Symptom:** A weak session started while a tracker was down. `sessions history --client` dated its `limit` from the first rule set, and listed it
for a period before the session.

**Cause:** A tracker that lacks a session's start assumes that it is older than the history, and the merge takes the earliest start of a cause.
Release 0.1.0 lists no causes.

**Fix:** The merge starts each cause of a session no earlier than the first merged session of that server that overlaps it, and removes a cause
that overlaps none.

**Cost:** None.

**Test:** `test_limit_starts_with_a_session_whose_start_a_tracker_missed`.
