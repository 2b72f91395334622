# A stopped tracker holds expiry while no router has BFD with the trackers (open)

**Found by:** the full test run, in [five tests of the history](history-tests-without-a-router.md). A model tester found the same for a [lost tracker](disks-7-tracker-without-a-router.md).

**Symptom:** No idle session expires until the tracker returns or is removed.

**Cause:** A router without BFD looks like a static mirror, which may still send the only copies of a session's packets to the stopped tracker. So each tick restarts the hold.

**State:** Open, and a limit of docs/promises.md. `StoppedTrackerOfAStaticMirrorHoldsExpiryUntilItReturns` requires the hold for the same inputs, so a fix needs a declaration that no static mirror exists.

**Test:** `SessionExpiresAfterTheStopOfATrackerWhileNoTrackerHasBfd` is expected to fail.
