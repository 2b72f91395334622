# A crash of every tracker lost the history's last second, without a notice

**Found by:** a model tester (final), in the [record check](../record-check-cf54e71.md).

**Symptom:** After kills of every tracker, 952 sessions had an unknown start and 4 had no row. The command gave no warning.

**Cause:** Trackers kept a second of history in memory. No reply named the periods in which its tracker had not recorded.

**Fix:** Trackers write every 0.1 s, and still sync once a second. Each reply lists the tracker's `gaps`, from its last record before a
restart or reload until its table was verified. The command intersects them, and warns if a gap of all trackers overlaps the period.
The files' format is unchanged, so this also covers the history of release 0.1.0.

**Cost:** Up to ten writes per second instead of one batch. The warning also follows a clean stop of the site.

**Found with it:** On a quiet site, a session got `has_gap` within seconds without any fault. Samples of the clock are up to 5 ticks apart, and over 3
counted as lost blocks. `HistoryTest.MarksARecordThatSpansARestartOrLostBlocks` has that case.

**Still open:** The last 0.1 s is lost. A write before each session is established would let a slow disk delay sessions, which the manual
rules out. A buffer in retained memory would cover crashes but not a power loss, and has not been tried.

**Test:** `tests/system/test_history_gaps.py`, in which `test_history_keeps_a_start_just_before_every_tracker_is_killed` is expected to fail,
`HistoryTest.GapLastsFromTheLastRecordUntilTheTableIsVerified` and `HistoryMerge.ReportsOnlyTheGapsOfAllTrackers`.
