# limits-5: After `--servers keep`, a rollback to an earlier version restored no server

**Found by:** a model tester (limits).

**Symptom:** Push version 2; push version 3 with other servers; push with `--servers keep`; `rollback 2`. The servers of version 3
stay, and a note says so. `rollback 2 --servers replace` restores those of version 2.

**Cause:** The rollback clears the mark of [that option](procedures-8-rollback-of-kept-servers.md) only where the restored version has
the same server. Every other marked server counts as an edit.

**Fix:** The rollback clears all such marks before the merge, and the restored version brings its own. The same mark can be the only
protection of the edits that release 0.1.0 did not record. So the marks stay if the restored version is older than the last such edit.

**Cost:** None.

**Test:** `RollbackPastAPushThatKeptTheServersRestoresThem`, `RollbackPastAPushThatKeptTheServersKeepsEdits`.
