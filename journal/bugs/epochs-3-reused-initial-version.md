# epochs-3: an old disk served other content under a restored cluster's version

**Found by:** a model tester (epochs).

**Symptom:** A site was restored from a file with `version = 3` while a tracker was off. After a push and that tracker's return,
`rules show 3` and `rules rollback` used the old disk's version 3, and listed a removed server (3 of 3 runs).

**Cause:** A restored cluster uses the version numbers again, and a node finds an entry of its history by the number alone.

**Attempt:** In commits 148b8d2 and be47b5c, a node served no entry whose time differed from the active change log's record of that
version. An initial set has no time, so its record held a content hash. That check
[hid the only copies of replaced edits](volumes-1-replaced-edits-hidden.md), and
[hid a version after a failover](volumes-2-repeated-push-hidden.md) without any restore. Both are worse, so it was undone.

**Fix:** A restore now [marks its change log](manual-2-disk-from-before-a-restore.md). A node neither lists nor serves an entry from before that mark if the active log
has a record of its number, unless both logs have only pushes with the same summaries up to that number. Without a restore nothing is hidden, nor if the old disk has won.

**Limits:** From the code, an old entry is still served once the log has dropped the record of its number, or if different pushes had equal summaries.
A forced recovery that starts from stored rules has no mark. Nor has a restore that needs no `cluster recover`: a voter whose old `data` is put back
then serves its own content under a reused number, although the restored site's rules stay active. A model reviewer reproduced that case with real processes.

**Tests:** `test_an_old_disk_serves_no_other_content_under_a_reused_version`.
`test_an_old_disk_serves_no_other_content_after_an_unforced_restore` is expected to fail.
