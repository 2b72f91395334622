# Slow disks closed the insert gate of a running site

**Found by:** a model tester, with syncs of 10 to 30 s on all voters.

**Symptom:** The gate closed for 0.3 to 1.7 s, and up to 227,000 sessions were late, although no node had restarted.

**Cause:** A voter with over 32 MiB queued reported its committed image as unavailable, so inserts waited for the third voter's new image.

**Fix:** An image counts as committed until it fails. Inserts wait only while no current voter has one.

**Test:** `SlowDisksWithImagesDelayNoInsertWhileAnotherVoterWritesItsImage` in `tests/unit/replication/durability_test.cpp`.

**Cost:** The third voter writes its image at the reduced pace while the others' disks are slow.
