# adapters-8: the backup of a large rule set cannot be restored

**Found by:** a model tester, on commit 503db637.

**Symptom:** With 450,000 servers that have tenants and the names that a sync gives, the backup succeeded with a `rules.toml` of 134 MiB. `seawall restore`
refused it. With `--rules-from` it exited with 0, but no node could read the file that it wrote, and the filter stayed `down`.

**Cause:** Edits are limited by counts, and `rules show` can print more than `kTextFileBytesMax`, which is 128 MiB. The log confirms that.

**Fix:** A rule file may have 1 GiB. That covers the largest numbers of servers and services, but not every combination with customer rules.

**Test:** `LoadRules.ReadsAFileAsLargeAsTheBackupOfTheMostServers`.
