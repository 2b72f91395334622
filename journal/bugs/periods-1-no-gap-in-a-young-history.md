# periods-1: the history named no gap after a crash of every tracker in its first second

**Found by:** `test_history_names_the_period_in_which_every_tracker_was_down`, which failed in 2 of 9 runs.

**Symptom:** The command gave no warning.

**Cause:** A query takes a block without events or entries for a sample of the clock, and thus for proof of recording. A sample that shared its block with
an event did not count. If no sample of any tracker counted, the gap was joined with the time before the history, which is not reported.

**Fix:** A sample gets its own block if the open one has events.

**Cost:** At most one more empty block per second and per query.

**Test:** The test above, unchanged.
