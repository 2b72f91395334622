# runbook-1: a backup lacks secrets that are behind a symbolic link

**Found by:** a model tester (procedures).

**Symptom:** `secrets` and `cluster.toml` were symbolic links to another volume. The commands of `docs/backup.md` exited with 0. After the
loss of that volume, the restored directory had only dangling links (2 of 2 runs). With regular files the restore works.

**Cause:** `cp -r` copies a symbolic link, not its target. Release 0.1.0 documents no backup.

**Fix:** The backup uses `cp -rL`. The restore's `cp -rT` then refused to replace a linked `secrets` with a directory, so it now copies through the link.

**Test:** `test_a_backup_restores_secrets_behind_a_symbolic_link`.
