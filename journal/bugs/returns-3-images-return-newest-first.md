# returns-3: two images that return newest first are both discarded (partly open)

**Found by:** a model tester (returns).

**Symptom:** The primary crashed before the other voters, and the site started without its data volumes. Another voter got its volume back, and then that primary.
None of the 1,000 stored sessions returned (3 of 3 runs). They returned with the third voter, in the other order, or if both started together.

**Cause:** `Store::compare_image` needs the first image's last view in the second image. This is a gap in commit 5788e53, before which every order lost the sessions.

**Fix:** The first voter names all of its image's views, and either image may include the other's last one. [returns-1](returns-1-outdated-image-revives-sessions.md)
makes the older image safe to resubmit, and states the cost.

**Limit:** The original case had a second cause, and still ends without its sessions after two voters: the primary is killed right after the import, so they are
evidently only in the first image. With 1.5 s before the kill, all 1,000 return with the fix and none without it. Sessions that only the first image has return
with the third voter or from the kept file, as `docs/backup.md` says. Holding them in the first voter's memory indefinitely was not tried.

**Tests:** `test_two_images_that_return_newest_first_keep_their_sessions`, `ReturningImageTest.SecondImageIsKeptIfItLacksTheLastViewOfTheFirst` and
`UnrelatedImageTest.FirstImageAddsItsSessionsIfItIsRestoredAgain`. `SessionsThatOnlyTheFirstImageHasReturnWithTheSecond` is expected to fail.
