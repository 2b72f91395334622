# windows-1: a backup leaves the target of a linked `backup` unchanged

**Found by:** a model tester (windows).

**Symptom:** `backup` is a symbolic link to a directory on another volume, such as an encrypted one. The commands of `docs/backup.md` exit with 0, but the new
backup stays in the working directory. After the loss of that directory, a restore from the volume lacks a server that was added before the backup (2 of 2 runs).
If the commands run on the volume itself, the restore has that server.

**Cause:** `mv -T --backup=numbered` renames the link, not its target. The command dates from a271927. Release 0.1.0 documents no backup.

**Fix:** The commands resolve `backup` with `realpath`, and create the partial directory beside the result. They fail at a link without a target,
which would otherwise put the secrets below the mount point of an unmounted volume.

**Test:** `test_a_backup_updates_the_target_of_a_symbolic_link` and `test_a_backup_fails_if_the_target_of_its_symbolic_link_is_missing`.
