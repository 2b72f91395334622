# restores-3: a rollback selects a set that release 0.1.0 stored before a restore (open)

**Found by:** a model tester (restores). It predates the fix of [manual-2](manual-2-disk-from-before-a-restore.md).

**Symptom:** A tracker missed a restore, and kept the versions up to 8 that release 0.1.0 had stored. The restored site went from version 3 to 20 by a push.
After the tracker's return, `rules rollback` activated its version 8 instead of version 3, with six servers that the site did not have, and exited with 0.
It selected version 3 without that tracker, and if a newer release had written the old history.

**Cause:** `find_previous_policy` skips an entry only if its change log has an abandoned change. A set of release 0.1.0 has no log.

**Not fixed.** It could also skip the entries from before the restore's mark whose version is above the restored one.

**Test:** `test_a_rollback_selects_no_released_set_from_before_a_restore`, an expected failure.
