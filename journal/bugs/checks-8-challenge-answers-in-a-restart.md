# A site's only filter forgot challenge answers in a restart

**Found by:** a model reviewer of the [test changes](test-changes-since-0.1.0.md), as a regression against release 0.1.0.

**Symptom:** A client that had answered a challenge just before the restart was challenged again.

**Cause:** The [handover](K26-handshakes-lost-at-a-drain.md) replaced the file of answers, but it needs another running filter.

**Fix:** A stopping filter writes the answers of its handover log, the last 5 s, to `admission/hints`. A start within 10 s loads them.
The cost is one synced write at a stop, only if there are answers. The file of 0.1.0 has cache entries without flow keys and stays
ignored, so a client can still be challenged once more at the upgrade itself.

**Test:** `test_the_only_filter_keeps_a_challenge_answer_across_its_restart` failed before the fix.
