# An outdated image started the site, and the newer one was discarded

**Found by:** a model tester (core-1, and a part of K33).

**Symptom:** One voter was down and another's disk full. The site restarted without the third one's volume, and had 0 of 2,000 sessions with every volume back.

**Cause:** Two voters' data, or two permits, started a view without a look at the filters' `last-insert`. The store discarded an image of an abandoned
branch. A failed write of `last-insert` was not repeated.

**Fix:** While a voter has no data, no unforced view starts below a recorded insert. The write is repeated every second.
An abandoned image is [still discarded](abandoned-image-revives-sessions.md).

**Test:** `OutdatedImagesTest`, `ForgottenPermitsStartNoSecondHistoryBesideAFilterWithData`, `FailedWriteOfTheLastInsertIsRepeated`, and the simulator's `outdated-images`.

**Cost:** If a voter was down or had a failing disk, and a power loss then destroys a voter's disk, the site may wait for `seawall cluster recover`: it cannot
tell a destroyed disk from a missing volume. The simulator's operator runs that command. [A healthy site does not wait](power-loss-and-one-lost-disk.md).
