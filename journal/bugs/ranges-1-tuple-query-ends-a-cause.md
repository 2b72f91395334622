# ranges-1: the history of a period omits the limit of a live session

**Found by:** a model tester (ranges).

**Symptom:** A client had two weak sessions at one server, and a third at another. Two ended while a tracker was down. With 101 sessions of that client,
`sessions history --client` for a later period listed no `limit` for the live one. With 100, it did. By the code, modes have the same error.

**Cause:** The [tuple query](gaps-1-start-of-an-earlier-session.md) explains only the ended sessions, and `merge_causes` took the earliest end, even from
two replies of one tracker. A regression of 6d4e698, before which the answer had an extra cause instead. Release 0.1.0 lists no causes.

**Fix:** The merge unites the overlapping periods of each tracker before it compares trackers.

**Test:** `test_tuple_query_does_not_end_the_limit_of_a_live_session`.
