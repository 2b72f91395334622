# horizons-1: a tracker's pause discarded the waiting joins of every timeout class

**Found by:** a model tester (horizons).

**Symptom:** A tracker was paused for the timeout of class `short` while TCP clients connected and then stayed silent. With BFD, 63 to 110 of about 1,245
never got a session; without it, 92 of 150. Their class has 15 minutes, so none could have expired.

**Cause:** The fix of [replicas-1](replicas-1-paused-tracker-revives-sessions.md) compared the stall with the shortest timeout of any class, and then discarded all waiting input.

**Fix:** A worker compares the stall with the timeout of each flow's service. That applies to mirrored packets, received and unsent summaries, and unsent confirmations.

**Cost:** One service look-up per summary, for at most 1 s after such a stall. Its expected-reply hints are still discarded for every class.

**Not changed:** `InsertQueue::detect_expiry` also uses the shortest class, for inserts that wait while the horizons move. That is the cost stated in
[joins-3](joins-3-clock-stop-and-slow-recovery.md).

**Test:** `TrackerWorkerTest.ConfirmsFlowsFromPacketsThatWaitedForTheTimeoutOfAnotherClass` and `KeepsUnsentSummariesAndConfirmationsOnlyWithinTheirTimeout`.
The two tests of replicas-1 expected this loss: they stalled TCP flows for the timeout of `short`. They now stall them for their own.
