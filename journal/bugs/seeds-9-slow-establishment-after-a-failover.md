# seeds-9: a session is established late after the primary's failure (open)

**Found by:** the simulator, with seed 52000895, the only violation in 4,000 valid runs on 7334cc5. It has not been shown with real processes.

**Symptom:** The primary loses power. A session that is submitted 0.6 s later is not established after another 1.3 s. Commit bee88f8 shows it too.

**Cause:** Not traced.

**Fix:** None was tried.

**Test:** `Campaign.SessionIsEstablishedInTimeAfterThePrimaryLosesPower` is expected to fail.
