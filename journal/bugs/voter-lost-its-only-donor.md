# A voter that lost its only donor did not return to its image

**Found by:** a model tester.

**Symptom:** After a power loss, one of two voters lost its disk while the other loaded a snapshot from it. The site stayed `down` and advised a restore.

**Cause:** The snapshot had replaced the restored table in memory. The image was still on disk, but only a new process would have read it.

**Fix:** Until it is verified, a voter that has given up its restored table counts as one with a deferred image. While no reachable node has that table's version it
answers no election, and after 250 ms without a transfer it reads the image again.

**Test:** `VoterReturnsToItsImageAfterTheLossOfItsOnlyDonor`, which now reads the image on request, as a node does.

**Cost:** A loading voter that is cut off from every node reads its image once more.
