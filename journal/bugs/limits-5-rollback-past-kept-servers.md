# limits-5: After `--servers keep`, a rollback to an earlier version restores no server (open)

**Found by:** a model tester (limits).

**Symptom:** Push version 2; push version 3 with other servers; push with `--servers keep`; `rollback 2`. The servers of version 3
stay, and a note says so. `rollback 2 --servers replace` restores those of version 2.

**Cause:** The rollback clears the mark of [that option](procedures-8-rollback-of-kept-servers.md) only where the restored version has
the same server. Every other marked server counts as an edit.

**Fix:** None was built. Clearing all such marks before the merge would restore the servers. But the same mark is the only
protection of the edits that release 0.1.0 did not record, so a mistake there would remove servers, whereas this bug keeps them.

**Test:** `RollbackPastAPushThatKeptTheServersRestoresThem`, expected to fail.
