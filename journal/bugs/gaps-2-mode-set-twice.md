# gaps-2: the history omitted a mode that was set twice within 2 s

**Found by:** a model tester (gaps).

**Symptom:** After `observe`, `default` and `observe` within 2 s, the active mode was shown as ended, or was missing from a later period.

**Cause:** Periods of a cause whose starts were within the allowed clock skew were merged, with the earlier end, even if one tracker had recorded both.

**Fix:** Two periods that one tracker recorded stay apart, and a period is compared only with the latest one of its cause.

**Cost:** If the trackers' clocks differ by more than the time between two such changes, the list can have an extra period. Two periods within 2 s are
still merged if no tracker that answers saw both.

**Tests:** `HistoryMerge.KeepsTwoPeriodsOfACauseThatOneTrackerRecorded`. `HistoryMerge.ListsEachOfTwoPeriodsWithinTheAllowedClockSkewOnce` shows the cost as an
expected failure.
