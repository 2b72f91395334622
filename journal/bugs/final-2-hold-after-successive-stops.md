# Graceful stops in quick succession held expiry

**Found by:** a model tester (final), in the [record check](../record-check-cf54e71.md).

**Symptom:** While four nodes were stopped by SIGTERM, 10 sessions with a timeout of 3 s were alive 10 s after their last packet.

**Cause:** A filter with a pending stop got its approval as soon as its restarted replacement had the routers, and left 250 ms later. The replacement
had then not been `ready` for the whole tick, so that tick started a hold of a whole timeout, 12 hours for `long`. SIGTERM to four of five nodes under
`seawall up` showed this in the first of 10 rounds. The tester's record was no longer available, so that it had this cause is inferred.

**Fix:** The primary delays an approval, for at most 2 s, while the only replacements with every router are that new. 30 rounds then started no hold.

**Rejected:** Exempting the tick in which a node left. It may return as a `degraded` node within that tick.

**Cost:** Such a stop begins up to 0.4 s later. A primary of release 0.1.0 does not wait.

**Test:** `HoldTest.StopJustAfterTheReturnOfTheOnlyOtherFilterStartsNoHold`.
