# volumes-1: the edits that an old disk replaced could not be restored

**Found by:** a model tester (disks).

**Symptom:** A machine returned with its disk from before a restore, and [its rules won](manual-2-disk-from-before-a-restore.md).
`rules show 4` and `rules rollback 4 --servers replace` then failed, or used the old disk's version 4, although four nodes had the
replaced edits under that number (5 of 5 runs).

**Cause:** Since commit 148b8d2, a node served no entry of its history that differed from the active change log. That log was now the
old disk's, so the nodes hid the restored cluster's versions.

**Fix:** The check is undone. A node serves every entry of its history.

**Cost:** [epochs-3](epochs-3-reused-initial-version.md) is open again. The first node that has a version supplies it, so if that
is the returning node, stop it to get the replaced edits. No format changes.

**Test:** `test_a_rollback_restores_the_edits_that_an_old_disk_replaced`.
