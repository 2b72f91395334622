# survivors-3: a recovery restarted its fetch after every stall of 1.5 s

**Found by:** a model tester, by reading. A unit test shows it. It was not repeated with real processes.

**Symptom:** Every node restarts, and a filter has the newest table. If its snapshot parts keep stalling for 2 s, no view starts.

**Cause:** The candidate gave up its election after 1.5 s without a part. An unverified table is served only to an electing voter, so the transfer
started again from its first partition. A transfer from a verified source continued, and was not affected.

**Fix:** The stall timeout grows with the time spent loading, up to 30 s, for an unverified donor too. The election uses that timeout unless its source
is a voter, which can lead instead.

**Test:** `SnapshotTimeoutTest.RecoveryFinishesWhenItsRestoredSourceStallsRepeatedly`.
