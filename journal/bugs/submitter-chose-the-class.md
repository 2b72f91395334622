# The submitter chose a session's timeout class

**Found by:** a model tester (record-3, record-4, record-6, core-2).

**Symptom:** A higher proof moved sessions from 30 s to 3 s. A paused or cut-off tracker inserted up to 709 of 800 sessions with the class of the
previous rule set, after the voters' scans had ended. With a timeout of 1 s, any push delayed expiry beyond P5's bound.

**Cause:** The primary trusted the submitted class. The horizons also waited 3.5 s for a second scan.

**Fix:** The primary raises the class of each insert, import, higher proof and resubmission by its active rules, and gives no live session a shorter
one. The second scan remains, for inserts that were uncommitted during the first and for primaries of earlier releases, but comes within half the shortest timeout.

**Test:** `tests/unit/replication/timeout_class_test.cpp`, `RescansWithinHalfOfTheShortestTimeout`, and the simulator's stale classes.

**Cost:** One look-up of the service at the primary for each accepted insert; not measured.
