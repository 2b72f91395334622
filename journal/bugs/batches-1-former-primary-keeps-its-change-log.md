# batches-1: a former primary keeps the change log of its uncommitted batch (open)

**Found by:** a model tester (batches), in the fix of [closing-3](closing-3-change-log-of-a-discarded-batch.md). It is no regression of that fix. Release 0.1.0 has no change log.

**Symptom:** The primary is isolated for 0.5 s and gets a change. Another client sends the same change to its successor, and gets 200. The former primary's history
names the first client. Once that node leads again, a repetition of the confirmed `request_id` applies again and overwrites a later change.
This showed in 9 of 10 trials, and in none of 5 without the first request.

**Cause:** From reading the code: `RuleLibrary::fetch_content` copies a set that it holds, with its change log, and `has_same_content` ignores the view.

**Fix:** None was tried.

**Test:** `BatchesWithDifferentChangeLogsHaveDifferentIds` is expected to fail. It shows the equal ids, but not this sequence of faults.
