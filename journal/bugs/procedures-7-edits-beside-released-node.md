# procedures-7: Concurrent edits fail while a node runs 0.1.0

**Found by:** a model tester (operator's tools).

**Symptom:** While a client edited at a node of 0.1.0, 6 of 40 edits at a new node got 503. Nothing was lost.

**Cause:** A change at such a node drops the change log. The primary then cannot tell whether an earlier copy of a waiting
request is part of that set.

**Fix:** None; the bug is open, and no fix was built. Resubmitting the edit is unsafe: a node resends each request every 50 ms,
and the primary drops its decision when another set replaces the pending one, so even a first attempt in one view could apply
twice. A fix needs a record of applied requests that outlives the log and a failover.

**Test:** `FirstAttemptOfAnEditSurvivesAChangeWithoutALog`, which is expected to fail.
