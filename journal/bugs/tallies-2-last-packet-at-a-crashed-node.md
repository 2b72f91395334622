# tallies-2: the history's range ends before a last packet that only a crashed node saw

**Found by:** a model tester (tallies), in a record check of bb239c3.

**Symptom:** While the voters have no quorum, a filter forwards the last packet of a session, which no tracker sees. The filter is then killed. `LAST PACKET BETWEEN`
ended 4.4 to 4.6 s before that packet in 5 of 5 runs, and was right in 2 runs without the kill. The session does not expire early. bee88f8 and release 0.1.0 have the same error.

**Cause:** From reading: the hit was only a dirty bit, which the crash loses. The hold protects the session, but `HistoryQuery` still ends the range at the replicated `active_until`.

**Fix:** No session expires within a timeout of its last packet, so if a hold delayed the expiry, the range ends one timeout before it. A live session's range ends `now`
during a hold. The query reads both from the recorded horizons. Using `member_lost` events instead would miss recoveries, and lost nodes that routers still use.

**Cost:** The range is wider for every session that is idle from before a crash until the end of the hold. The format is unchanged. A live session's range can still end
early until 2 s after the loss is declared.

**Tests:** `test_range_contains_a_last_packet_at_a_filter_that_crashes` and `HoldHistoryTest`.
