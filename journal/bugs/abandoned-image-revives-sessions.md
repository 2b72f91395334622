# An abandoned image revived expired sessions

**Found by:** a model tester (expiry-2).

**Symptom:** A volume returned after a forced recovery from an older image, and 500 of 500 expired sessions passed again.

**Cause:** The store kept an abandoned image, and compared its ticks with the horizons of the new branch, whose clock had restarted from an earlier tick.

**Fix:** The image is discarded again. Translating its ticks needs the tick at which the branches parted, which no node records.

**Test:** `VolumeThatReturnsAfterAForcedRecoveryRevivesNoExpiredSession`.

**Cost:** What a forced recovery gave up stayed lost, as `VolumeThatReturnsAfterAForcedRecoveryKeepsItsSessions` showed.

## The image's sessions are kept again

The image's own log does record that tick: the voter counts the ticks of its batches after the last one that both branches have. The sessions then count as last seen at the
recovery, so those of a class are resubmitted while the recovery's hold lasts for it, and have expired afterwards. Both tests pass.

**Still open:** The image is discarded if the voter's ring, or the log in its image, does not reach back to that batch. And a voter never reads an image of 64 MiB or more if a running
cluster gives it a snapshot in time.
