# An outdated image started the site, and the newer one was discarded

**Found by:** a model tester (core-1, and a part of K33).

**Symptom:** One voter was down and another's disk full. The site restarted without the third one's volume, and had 0 of 2,000 sessions with every volume back.

**Cause:** Two voters' data, or two permits, started a view without a look at the filters' `last-insert`. The store discarded an image of an abandoned
branch. A failed write of `last-insert` was not repeated.

**Fix:** While a voter has no data, no unforced view starts below a recorded insert. A returning image resubmits its unexpired sessions, as a
diverged node's table does. The write is repeated every second.

**Test:** `OutdatedImagesTest`, `ForgottenPermitsStartNoSecondHistoryBesideAFilterWithData`, `FailedWriteOfTheLastInsertIsRepeated`, and the simulator's `outdated-images`.

**Cost:** After a power loss that also destroys one voter's disk, a filter has often recorded a later insert than the other two images have. The site then
waits for `seawall cluster recover`, because it cannot tell a destroyed disk from a missing volume. The simulator's operator now runs that command.
