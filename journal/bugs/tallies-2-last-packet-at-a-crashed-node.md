# tallies-2: the history's range ends before a last packet that only a crashed node saw

**Found by:** a model tester (tallies), in a record check of bb239c3.

**Symptom:** While the voters have no quorum, a filter forwards the last packet of a session, which no tracker sees. The filter is then killed. `LAST PACKET BETWEEN`
ended 4.4 to 4.6 s before that packet in 5 of 5 runs, and was right in 2 runs without the kill. The session does not expire early. bee88f8 and release 0.1.0 have the same error.

**Cause:** From reading: the hit was only a dirty bit, which the crash loses. The hold protects the session, but `HistoryQuery` still ends the range at the replicated `active_until`.

**Fix:** None yet. The range of a session that was live when a member was lost could extend to that loss, as [transfers-2](transfers-2-last-packet-at-a-cut-off-filter.md)
extends its start. That would widen the range of every session that is idle at a crash.

**Test:** `test_range_contains_a_last_packet_at_a_filter_that_crashes` in `tests/system/test_known_last_packet_issues.py`, marked as expected to fail.
