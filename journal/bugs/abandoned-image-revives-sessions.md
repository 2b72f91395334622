# An abandoned image revived expired sessions

**Found by:** a model tester (expiry-2).

**Symptom:** A volume returned after a forced recovery from an older image, and 500 of 500 expired sessions passed again.

**Cause:** The store kept an abandoned image, and compared its ticks with the horizons of the new branch, whose clock had restarted from an earlier tick.

**Fix:** The image is discarded again. Translating its ticks needs the tick at which the branches parted, which no node records.

**Test:** `VolumeThatReturnsAfterAForcedRecoveryRevivesNoExpiredSession`.

**Cost:** What a forced recovery gave up stays lost. `VolumeThatReturnsAfterAForcedRecoveryKeepsItsSessions` is expected to fail.
