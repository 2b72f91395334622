# epochs-3: an old disk served other content under the restored file's version

**Found by:** a model tester (epochs).

**Symptom:** A site was restored from a file with `version = 3` while a tracker was off. After a push and that tracker's return,
`rules show 3` and `rules rollback` used the old disk's version 3, and listed a removed server (3 of 3 runs).

**Cause:** A node recognizes a reused number by the time in the change log. The record of an initial set has no time.

**Fix:** That record now has the set's content hash in its `request_id`, which was unused. A node serves no entry with another hash
under that number, so the command asks another node.

**Cost:** No format changes. A log that an earlier build began has no hash, and its initial version is not checked.

**Test:** `test_an_old_disk_serves_no_other_content_under_a_reused_version`.
