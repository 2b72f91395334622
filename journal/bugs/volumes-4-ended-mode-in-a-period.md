# volumes-4: the history reported a mode that had ended while a tracker was down

**Found by:** a model tester (disks).

**Symptom:** A mode ended while a tracker was down, and another edit followed over 2 s later. A query for a period after that edit showed the mode from the
edit until the tracker's return, without a warning.

**Cause:** For a period, a tracker reports only the part of a cause that the period's rule sets cover. That part overlapped no other tracker's record of the
mode, so the merge kept it beside the complete record from the second query.

**Fix:** The merge ignores a period that a later reply of the same tracker contains. It keeps the rest of the first reply, because a reply explains only its
latest 100 sessions, and those of the second query can lie outside the period.

**Cost:** The field `earlier_causes` in a tracker's reply.

**Tests:** `test_mode_that_ended_while_a_tracker_was_down_does_not_apply_after_a_later_edit` and
`HistoryMerge.IgnoresAPartialPeriodOnlyIfALaterReplyOfItsTrackerContainsIt`.

**Second case:** The system test showed that a mode set within the second of the trackers' first start got an extra period of under 1 s. The rule set's time is
rounded down, so its modes seemed to apply before the first recorded list of overrides. The list's time is now rounded down
too, which `HistoryCausesTest.ListsAModeSetInTheFirstSecondOnce` shows.

**Third case:** After 100 later sessions, the second query explained no session that had the mode, so its end was missing. The first reply now also has
the causes of its own sessions that ended before the period. `test_period_omits_an_ended_mode_of_the_oldest_session[101]` shows it.
