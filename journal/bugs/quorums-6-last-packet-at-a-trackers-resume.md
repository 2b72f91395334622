# quorums-6: the history briefly dates a last packet at a paused tracker's resume (fixed)

**Found by:** a model tester (quorums), in the [record check](../record-check-bee88f8.md).

**Symptom:** Sessions without packets start 3 s before a paused tracker resumes. At their expiry, `LAST PACKET BETWEEN` begins over 1 s after the start for 47 and 41 of 300, for up to 0.4 s.
Later queries are right, and so are all without the pause. In release 0.1.0, 63 of 300 ranges were wrong in a later query.

**Cause:** The paused tracker records the start at its resume, and raises the range to that start. `merge_session` lowers the range only for a tracker that has a
final state, which the others lack between the expiry and their scan.

**Fix:** A range that begins at its tracker's start moves with the merged start when the other record has no final state. That can only widen it.
In the tester's case, none of the 300 ranges is late.

**Test:** `HistoryLastPacketTest.PausedTrackerDoesNotDelayTheLastPacket`.
