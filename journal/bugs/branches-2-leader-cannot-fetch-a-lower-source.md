# branches-2: a recovery's leader cannot fetch a source with a lower version

**Found by:** a model tester (branches).

**Symptom:** A site had started without its data volumes. Two voters returned together with images of a higher epoch, while the third was drained.
The unit test's recovery does not finish in 20 s. Real processes usually recover. Three runs did not until the drain was cancelled after 20 s, but on an
overloaded machine, where the earlier code also took up to 16 s. Without a drain, the recovery took up to 3.7 s instead of 0.5 s. No session was lost.

**Cause:** Commit 8b9f8c5 lets a leader choose a source below its own image. `StreamServer::needs_snapshot` is false for a subscriber with the higher version,
so the fetch never starts. The leader aborts after 1.5 s, and another voter with such an image starts before a drained one does.

**Fix:** `ViewChangeInitiator::run_fetch` starts the snapshot itself if its image is unrelated to the source's table.

**Test:** `VotersWithUnrelatedImagesRecoverFromADrainedVoter`.
