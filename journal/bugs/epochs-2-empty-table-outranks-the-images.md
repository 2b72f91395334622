# epochs-2: an empty table outranks the trackers' images (partly open)

**Found by:** a model tester (epochs).

**Symptom:** After a restart of the site, the trackers first started without their data volumes, and then with them. All 100 sessions
were lost, and the three images were discarded (3 of 3 runs).

**Cause:** Commit 148b8d2 gave the empty table its epoch from the wall clock. A recovery ranks tables by version alone, and discards
an image of an abandoned branch.

**Fix:** The epoch no longer comes from the wall clock, so an empty site starts at epoch 1.

**Cost:** [manual-2](manual-2-disk-from-before-a-restore.md) is open again.

**Still open,** as before 148b8d2: the empty table can win if its epoch is not below that of the images. That needs a cluster that has
never restarted (1 of 3 runs), or as many restarts without the volumes as the cluster has had with them. Resubmitting the sessions of an
abandoned image would keep them, but could bring back ended sessions. It was not built.

**Test:** `test_a_start_without_the_data_volumes_erases_no_image`. The open case is expected to fail.
