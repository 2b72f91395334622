# flaps-3: a new copy does not always remove the servers that an outdated one lacked

Found by a model tester (flaps).

## How it showed

After a push of an outdated copy without `incomplete`, or a rollback to a version of 0.1.0, a new copy did not remove the kept server, contrary to the note (2 of 2 runs each). `--servers replace` does.

## Cause

The outdated copy marks the server permanently. The rollback restores `was_copy_pushed` to false, so the new copy counts as the first and marks it.

## Fix and test

An outdated copy no longer ends the state of unknown origins, with or without `incomplete`, so its marks are temporary. A rollback to a version of 0.1.0 counts as such a copy.

Cost: after an outdated copy without `incomplete`, the first file that is no copy still has the checks for unrecorded edits.

Tests: `EditRecordTest.NewCopyRemovesAServerThatACopyWithKnownOriginsKept`, `EditRecordTest.NewCopyRemovesAServerThatARollbackKept`.
