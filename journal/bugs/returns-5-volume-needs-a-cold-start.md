# returns-5: the manual omits that a returning volume needs a cold start

**Found by:** a model tester (returns).

**Symptom:** With `SEAWALL_MEMORY_FILE`, the steps of `docs/backup.md` brought none of 1,000 stored sessions back (2 of 2 runs). The image files were kept.

**Cause:** A warm start does not read the image. A stopped systemd unit starts cold, so the text had assumed that.

**Fix:** The procedure names the cold start.

**Test:** `test_volumes_that_return_one_at_a_time_keep_their_sessions` follows it.
