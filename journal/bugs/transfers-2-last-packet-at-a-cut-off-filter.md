# transfers-2: the history dates a last packet at the return of its cut-off filter

**Found by:** a model tester (transfers), in the [record check](../record-check-f0971ee.md).

**Symptom:** A filter is cut off from its peers for 20 s, and 800 clients stop sending 0.5 s after the cut. Their idle timeout is 20 s, and only their handshakes are mirrored.
For 13 and 14 sessions in two runs, `LAST PACKET BETWEEN` starts 15 to 19 s after the last packet. Without the cut, no range is wrong. Release 0.1.0 had 1 wrong range in one run.

**Cause:** The filter reports its dirty entries when it returns, and the primary stamps each refresh with the current tick. `HistoryQuery` derives the range from
that stamp, and assumes that a hit is reported within a tick. That holds only for members.

**Fix:** The query pairs each node's `member_lost` or `member_left` event with its next `member_joined`. A range that contains such a return
begins before that absence. The history's format is unchanged.

**Cost:** Those ranges are wider, also for sessions that the node never saw.

**Tests:** `KnownHistoryIssues.RangeContainsALastPacketAtACutOffFilter`, which now passes the tracker's events to the query as the recorder does,
and `HistoryTest.ExtendsOnlyTheRangesThatContainTheReturnOfALostNode`.
