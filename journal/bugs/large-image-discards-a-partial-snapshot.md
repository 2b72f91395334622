# A voter with a deferred image discards a partial snapshot (open)

**Found by:** a model tester, for a small image. [That fix](second-read-of-an-image-discards-a-partial-snapshot.md) omits images of 64 MiB or more.

**Symptom:** A starting voter defers its image and loads a part of a snapshot. Its only donor then loses its data. The voter reads its image, and the loaded sessions that the image lacks are lost.

**Cause:** `DeferredImage::take_read_request` keeps the loaded sessions as extra ones only if the image has been read before. Otherwise it calls `Store::discard`.

**State:** Open.

**Test:** `VoterKeepsBothItsLargeImageAndAPartialSnapshot` is expected to fail.
