# adapters-8: the backup of a large rule set cannot be restored (open)

**Found by:** a model tester, on commit 503db637.

**Symptom:** With 450,000 servers that have tenants and the names that a sync gives, the backup succeeded with a `rules.toml` of 134 MiB. `seawall restore`
refused it. With `--rules-from` it exited with 0, but no node could read the file that it wrote, and the filter stayed `down`.

**Cause:** Edits are limited by counts, and `rules show` can print more than `kTextFileBytesMax`, which is 128 MiB. The log confirms that.

**Fix:** None yet. The limit for rule files must cover every valid rule set.

**Test:** None in the suite. It showed in 2 of 2 runs. With 200,000 servers, `restore` accepts the backup.
