# returns-3: two images that return newest first are both discarded (open)

**Found by:** a model tester (returns).

**Symptom:** The primary crashed before the other voters, and the site started without its data volumes. Another voter got its volume back, and then that primary.
None of the 1,000 stored sessions returned (3 of 3 runs). They returned with the third voter, in the other order, or if both started together.

**Cause:** `Store::compare_image` needs the first image's last view in the second image. This is a gap in commit 5788e53, before which every order lost the sessions.

**Not fixed:** The first voter could name its image's first view too. That needs the fix of [returns-1](returns-1-outdated-image-revives-sessions.md), and has not been tried.

**Test:** `test_two_images_that_return_newest_first_keep_their_sessions` is expected to fail.
