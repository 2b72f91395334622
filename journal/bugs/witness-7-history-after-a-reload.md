# witness-7: the history reported live sessions as expired after a running tracker had reloaded

**Found by:** a model tester (witness).

**Symptom:** A tracker was paused until it needed a snapshot. Each busy session that had started meanwhile was listed twice: as `live`, and as
`expired` without an end.

**Cause:** The recorder ignored only the first load of the table. In a later one it recorded each missing session as a start, with a refreshed
value that matched no other tracker's record.

**Fix:** It records no start or end from the start of any snapshot until the table is verified, which queries already assumed. The other
trackers' records fill the gap, as after a restart.

**Test:** `test_history_lists_a_session_once_after_a_running_tracker_reloads`. Its first two versions passed without the fix: the paused
tracker's socket still received the start, and importing an equal row again did not change the stored value.

**A second cause:** In two runs with partitions and no snapshot, 11 of 12,196 sessions had two rows. Each began as a tracker was cut off, and in the
rows that were read the two starts differ by up to 6.8 s. The cause is inferred from those rows and the code: a tracker records an entry that it keeps outside the log
as a start, and the log later gets that session with another tick. The tracker's skipped ticks count as a gap, so the merge splits its record, and
the start pairs with no other. `HistoryMerge.ListsASessionOnceIfACutOffTrackerRecordedAnotherStart` shows that last step.

**Its fix:** Replies now list each tracker's gaps. If one tracker has none between the two starts, it would have recorded the end of an earlier
session, so the command joins the records and sets `has_gap`. The runs with partitions were not repeated. Recording a start only when an entry enters the
log was rejected, because it would record a reload's extra sessions twice.
