# replicas-4: an import at a cut-off tracker reported expired sessions as established

**Found by:** a model tester (replicas).

**Symptom:** The command reported 100 established sessions, and the ready filters had none. Release 0.1.0 does the same.

**Cause:** The tracker counted whatever its own table held.

**Fix:** It counts a session only once it has been current during the request, and otherwise answers 503.

**Cost:** Without a quorum, an import of sessions that already exist fails too.

**Test:** `test_import_trusts_no_table_that_is_not_current` in `tests/system/test_unknown_outcomes.py`.
