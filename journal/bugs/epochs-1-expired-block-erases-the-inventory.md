# epochs-1: the expiry of a restored block erased a returning node's inventory

**Found by:** a model tester (epochs).

**Symptom:** The trackers lost their disks, and `cluster recover` started from an older `rules.toml` with a timed block. When the
holders of the current rules returned, 6 of 7 servers were gone (4 of 4 runs).

**Cause:** Commit 148b8d2 gave the empty site the latest epoch, and let its edited set supersede an activated one. The primary's
removal of the expired block counted as an edit.

**Fix:** Both rules are undone.

**Cost:** [manual-2](manual-2-disk-from-before-a-restore.md) is open again.

**Test:** `test_the_expiry_of_a_restored_block_erases_no_inventory`.
