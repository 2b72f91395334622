# The history reported packets that nobody sent after a timeout changed

**Found by:** a model tester (core).

**Symptom:** After a move to a shorter class, `LAST PACKET BETWEEN` began 20 to 24 s after the true last packet. After a decrease
of the session's own class it began 7 to 11 s late, also in release 0.1.0.

**Cause:** The query derived the range from `active_until` and the current timeout. The stamp may have been made under a
longer timeout, or by a move, which raises `active_until` without a packet.

**Fix:** The query also tries each earlier timeout of the class that applied when the stamp could have been made. If a
session's class differs from that of its start record, the range begins at its start, which is wide but true.

**Second case:** A move still counted as a packet if the session had returned to its first class, or the tracker had not recorded its start.
The table now reports each change of class, and a tracker records the servers' endpoints as a `timeout_classes_changed` event, which queries
do not list. Above 1,024 endpoints in 0.1 s, the event applies to all. The range of a session begins at its start if such an event at its endpoint
may have set its `active_until`.

**Cost:** Other sessions that were live at that endpoint get the wide range too, for the longest timeout. The history's format is unchanged.

**Tests:** `HistoryTest.BoundsTheLastActivityByTheTimeoutThatAppliedThen`, `ClassChangeHistoryTest` and `test_return_to_the_first_timeout_class_is_no_packet`.
