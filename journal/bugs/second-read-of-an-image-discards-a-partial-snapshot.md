# The second read of an image discards the newer sessions of a partial snapshot

**Found by:** a model tester, with 3 voters and 1 filter behind BIRD.

**Promise:** No node is `ready` in a view that lacks a session which any node still holds. Limit 3 may excuse it, because the only complete copy is lost.

**Trigger:** After a power loss, the voters' images have 49,999, 300,000 and 48,999 sessions. The first voter has loaded about 70% of the second one's table when that donor loses its disk.

**Symptom:** `seawall cluster recover` yields 49,999 sessions, in 3 of 3 runs. 503db637 yields about 222,000 in 3 of 3, because the loaded sessions are extra ones. So does today's build
if the third voter's image is as new as the first one's, which prevents the second read (2 of 2).

**Cause:** Since [this fix](voter-lost-its-only-donor.md), `DeferredImage::take_read_request` discards the table before it reads the image again.

**First fix (d20178ac):** The image was read again only if the table had no more sessions than the image. The case then recovered 209,524. But a part of a snapshot has no version, so
if the third voter lost its disk too, `seawall cluster recover` refused and advised a restore. A model tester saw that in 3 of 3 runs.

**Fix:** The voter always reads the image again, but diverges first instead of discarding its table. The image then loads like the snapshot of a donor that is behind, and the loaded sessions
stay as extra ones. No session counts are compared. The case then recovered about 220,000 sessions, with all of the image's, in 2 of 2 runs.

**Test:** `VoterKeepsBothItsImageAndAPartialSnapshot`. It replaces `VoterKeepsAPartialSnapshotThatExceedsItsImage`, which required that the image was not read.

**Cost:** The second read counts as a divergence. A voter that has deferred a large image still discards a partial snapshot to read it.
