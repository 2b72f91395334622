# manual-3: Undoing a rollback lost a listed server, or kept its old ports

**Found by:** a model tester (manual).

**Symptom:** An edit removed or set a server or a mode, and a push listed it in another form. The first rollback restored the edit.
The second reported the push's version, but left the item as the edit had it.

**Cause:** The merge took every edit in effect for one after the restored version. That is false for an edit that a rollback has
restored. The form with a removal appeared when the fix of [procedures-4](procedures-4-rollback-forgets-removal.md) kept its record.

**Fix:** A rollback dates each edit that it restores with the version that it came from, in the item's origin or beside the hash
of the removal. A later rollback to that version or a newer one treats the item as a file's. A new edit clears the date.

Two simpler rules were rejected without being built. Ignoring all edits if none followed the restored version fails beside a panel that
edits other servers. Letting any rollback change a restored edit would remove such a server in a rollback to a version before its edit.

**Cost:** Two optional fields in the change log: up to a number per item, and 16 bytes per restored hash. Both are empty until a
rollback restores an edit. An edit that repeats a restored one makes a version once.

**Second fix:** A push that replaces a server again ends the record of its earlier removal. A rollback to that removal then unlisted the
server without a record, so an older file or version could list it. A rollback now copies the missing hashes from the restored log, with
their date, unless it has `--servers keep`. Undoing it removes them again. It adds none to a list that is nearly full.

**Test:** `RollbackOfARollbackRestoresThePushOverAnEdit`, `RollbackKeepsAnEditThatRepeatsARestoredOne`,
`PushMerge.ChainsOfRollbacksMatchTheModel`, and three more rollbacks after each push in `RepeatsUndoesAndRestoresAnyPushBesideRenames`.
`RollbackRestoresTheRecordOfARemovalAfterTwoPushes` and `UndoneRollbackEndsTheRecordThatItRestored` show the second fix.
