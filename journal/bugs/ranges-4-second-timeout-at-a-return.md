# ranges-4: the history lists a second timeout at a tracker's return

**Found by:** a model tester (ranges).

**Symptom:** A tracker returned 2.5 or 4 s after a session's expiry. The history listed a second `timeout`, at that return. The session's own end was right.
A return directly after the expiry added none.

**Cause:** A snapshot has the expired entries that are not yet swept, and the tracker dates their ends at its first sample of the clock. `clip_causes` removed such a
cause only if the client had no other session at that endpoint then. Release 0.1.0 lists no causes.

**Fix:** The merge keeps a `timeout` only within 2 s of the merged end of a session that the cause [names](ranges-2-limit-starts-with-another-session.md).

**Test:** `test_a_returning_tracker_adds_no_second_timeout`.
