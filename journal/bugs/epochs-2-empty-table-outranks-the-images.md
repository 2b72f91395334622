# epochs-2: an empty table outranks the trackers' images

**Found by:** a model tester (epochs).

**Symptom:** After a restart of the site, the trackers first started without their data volumes, and then with them. All 100 sessions
were lost, and the three images were discarded (3 of 3 runs).

**Cause:** Commit 148b8d2 gave the empty table its epoch from the wall clock. A recovery ranks tables by version alone, and discards
an image of an abandoned branch.

**Fix:** The epoch no longer comes from the wall clock, so an empty site starts at epoch 1. Its table can still win, if the cluster has
never restarted or the empty site restarts as often. A voter whose image shares no view with that table now resubmits its sessions, provided that another voter
has restored the same history, and the recovery awaits it. It loads no unrelated table before a view starts, so the voters may start at different times.

**Cost:** [manual-2](manual-2-disk-from-before-a-restore.md) is open again. The images' sessions get a new timeout, however long the site ran without them.
Returned images can fill the table to 142% of `max_sessions`, and their sessions beyond that are dropped. With 270,000 sessions on each side and
`max_sessions = 300000`, the site kept all of its own and about 155,000 of the images', and then refused an import.

**Images that return one at a time:** While the other two voters kept a view, each returning voter discarded its image and overwrote the file. Such a voter cannot be told from one
that was off during a restore, whose ended sessions must not return. The second can: the first now names the last view of its discarded image in its replies, and a
voter whose image includes that view resubmits. It waits up to 1.5 s for the other voters' replies, because the donor may connect first. `ImageStore` also renames
an image that shares no view with its successor. It compares the two files, so that also covers a warm start, which never reads the image.

**Cost of that:** The third voter resubmits too, because a commit may be only in the first and third images.
[returns-1](returns-1-outdated-image-revives-sessions.md) keeps that from reviving expired sessions. A renamed file stays until the operator removes it. Replies have one more field, in the unreleased wire version 2.

**Limit:** Sessions that only the first image has stay in its file, as do all if each voter restarts before the next returns. `docs/backup.md` says how to get them back.

**Tests:** `test_a_start_without_the_data_volumes_erases_no_image`, `test_returning_volumes.py`, `UnrelatedImageTest` and
`ImageStoreTest.UnrelatedImageSurvivesAFailureAtEachStepOfItsReplacement`.
