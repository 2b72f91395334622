# The second read of an image discards the newer sessions of a partial snapshot

**Found by:** a model tester, with 3 voters and 1 filter behind BIRD.

**Promise:** No node is `ready` in a view that lacks a session which any node still holds. Limit 3 may excuse it, because the only complete copy is lost.

**Trigger:** After a power loss, the voters' images have 49,999, 300,000 and 48,999 sessions. The first voter has loaded about 70% of the second one's table when that donor loses its disk.

**Symptom:** `seawall cluster recover` yields 49,999 sessions, in 3 of 3 runs. 503db637 yields about 222,000 in 3 of 3, because the loaded sessions are extra ones. So does today's build
if the third voter's image is as new as the first one's, which prevents the second read (2 of 2).

**Cause:** Since [this fix](voter-lost-its-only-donor.md), `DeferredImage::take_read_request` discards the table before it reads the image again.

**Fix:** The image is read again only if the table has no more sessions than the image had. The case then recovered 209,524. Either way the sessions that only the smaller copy has are lost;
with two voters and a larger partial snapshot, the site again waits for the operator.

**Test:** `VoterKeepsAPartialSnapshotThatExceedsItsImage`.
