# gaps-1: the history gave a live session the start of an earlier one

**Found by:** a model tester (gaps).

**Symptom:** A tracker missed a session's end, and the client reconnected from the same port. A query with `--since` and over 10,000 matches in the whole
history showed one live session with the first start.

**Cause:** The join of duplicate starts took a complete reply as proof that no end lies between two starts. A reply omits the ends before its `since`.

**Fix:** For that join, the time before a reply's `since` counts as a gap.

**Cost:** If the second query is truncated, the earlier session is listed too, with the warning that it may lie outside the period.

**Test:** `HistoryMerge.JoinsTwoStartsOnlyIfTheReplyCoversTheTimeBetweenThem`.
`test_period_omits_a_session_that_ended_while_a_tracker_was_down` shows the cost: it passes with 10,000 sessions and is expected to fail with 10,001.
