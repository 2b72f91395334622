# gaps-1: the history gave a live session the start of an earlier one

**Found by:** a model tester (gaps).

**Symptom:** A tracker missed a session's end, and the client reconnected from the same port. A query with `--since` and over 10,000 matches in the whole
history showed one live session with the first start.

**Cause:** The join of duplicate starts took a complete reply as proof that no end lies between two starts. A reply omits the ends before its `since`.

**Fix:** For that join, the time before a reply's `since` counts as a gap.

If the second query is truncated or refused, it can lack the end of the earlier session. A third query then names exactly the tuples
whose start or end is unconfirmed (`POST /v1/sessions/history`), so that other sessions cannot displace their records.

**Cost:** Such a search reads the history three times. A tracker of release 0.1.0 refuses the third query; if a session stays undecided, the
command warns that it may lie outside the period.

**Tests:** `HistoryMerge.JoinsTwoStartsOnlyIfTheReplyCoversTheTimeBetweenThem`, `test_tuple_query_lists_only_its_tuples` and
`test_period_omits_a_session_that_ended_while_a_tracker_was_down`.
