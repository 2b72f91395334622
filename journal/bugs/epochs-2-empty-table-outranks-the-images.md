# epochs-2: an empty table outranks the trackers' images (partly open)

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

**Still open:** If the trackers get their `data` back one at a time while the other two keep a view, each discards its image. Such a voter cannot be told from one
that was off during a restore, whose ended sessions must not return.

**Tests:** `test_a_start_without_the_data_volumes_erases_no_image` and `UnrelatedImageTest`. `ImagesThatReturnOneAtATimeKeepTheirSessions` is expected to fail.
