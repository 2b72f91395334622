# volumes-2: a failover during a push hid that version

**Found by:** a model tester (disks).

**Symptom:** The primary was cut off for 0.9 s during a push, later made the next version, and stopped. `rules show 3`, `rules diff 3`
and `rules rollback` then failed, although every node had version 3 (9 of 12 runs).

**Cause:** The next primary had applied the same request one second later, so the copies had equal content and different times. Since
commit 148b8d2, a node served no entry whose time differed from the change log's. A set's id does not cover that time.

**Fix:** The check is undone, as for [volumes-1](volumes-1-replaced-edits-hidden.md).

**Cost:** [epochs-3](epochs-3-reused-initial-version.md) is open again.

**Test:** `test_every_node_serves_a_version_that_two_primaries_made_at_different_times`. The failover is a race, so the test makes the
two copies by repeating a push after a restore.
