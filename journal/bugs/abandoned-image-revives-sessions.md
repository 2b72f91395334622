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

**Still open:** The image is discarded if the voter's ring, or the log in its image, does not reach back to that batch.

## A large image is read after a forced recovery

A voter never read an image of 64 MiB or more if a running cluster gave it a snapshot in time. It now takes the epoch from the image's first record, and reads the image if the snapshot's epoch
shows a forced recovery since then. `LargeImageThatReturnsAfterAForcedRecoveryKeepsItsSessions` passes. The cost is one read, even if the recovery gave up nothing of that image.

That test had a defect of its own: its wait took the one-time request for the image twice, so it never restored the image. It now requires the request.
