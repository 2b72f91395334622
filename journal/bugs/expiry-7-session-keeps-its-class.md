# A session kept its old timeout class

**Found by:** model testers (expiry, api).

**Symptom:** After a push of `tcp/22@long`, or an import of an existing session as `long`, the session still expired by
the `tcp` timeout.

**Cause:** Only an upgrade of the proof changed a stored class. An import compared only the proof.

**Fix:** An adopted insert now also changes the class, unless the new one is shorter. Its stamp exceeds that of any
refresh in flight, which carries the old class. An import waits for the class. After a rule change that may alter a
service's class, every voter scans its table on a background thread and submits the affected sessions, until a repeated
scan finds none.

**Rejected:** Looking up the service at each refresh misses idle sessions, and costs the primary a look-up for every
refresh. Holding expiry during the scan would let frequent edits stop it.

**Test:** `tests/system/test_timeout_classes.py`, `RefreshTest.RefreshDoesNotUndoAChangeOfClass`.

**Cost:** Two scans per voter for such a push, and one change in the log per moved session.
[rejoin-4](rejoin-4-class-raised-later.md) extended the move to shorter classes.

**Second fix:** A session whose old timeout ended before the scan reached it still expired. The primary now keeps the horizons at their
values from the oldest activation that its own scan has not covered. A scan covers its rule set once its submissions are decided, but only
for the sessions from before its start, so the horizons also stay at or below that tick until the last scan. The primary already chooses
the horizons, so no format changed. The scan needs a current table instead of a `ready` node, so that a `degraded` primary does not stop expiry.

**Its cost:** After such a push, idle sessions of every class can expire up to two scans later.

**Its tests:** `SessionSurvivesUntilTheScanAfterAPushReachesIt`, `SessionThatIsInsertedAfterAScanSurvivesUntilTheNext` and
`SessionsExpireWhileTheScanIsAlwaysOnePushBehind` in `LifetimeTest`. They set the scan's progress, because nothing outside a voter can delay
only its scan.
