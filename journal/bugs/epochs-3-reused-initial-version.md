# epochs-3: an old disk serves other content under a restored cluster's version (open)

**Found by:** a model tester (epochs).

**Symptom:** A site was restored from a file with `version = 3` while a tracker was off. After a push and that tracker's return,
`rules show 3` and `rules rollback` used the old disk's version 3, and listed a removed server (3 of 3 runs).

**Cause:** A restored cluster uses the version numbers again, and a node finds an entry of its history by the number alone.

**Attempt:** In commits 148b8d2 and be47b5c, a node served no entry whose time differed from the active change log's record of that
version. An initial set has no time, so its record held a content hash. That check
[hid the only copies of replaced edits](volumes-1-replaced-edits-hidden.md), and
[hid a version after a failover](volumes-2-repeated-push-hidden.md) without any restore. Both are worse, so it was undone.

**Not fixed.** A content hash in every record would solve the failover, but it changes the log's format and still hides the replaced
edits. Both histories have confirmed changes under one number, so a fix needs a restore that marks itself, as
[manual-2](manual-2-disk-from-before-a-restore.md) does. The manual says to remove the node's `data` before it starts.

**Test:** `test_an_old_disk_serves_no_other_content_under_a_reused_version`, which is expected to fail.
