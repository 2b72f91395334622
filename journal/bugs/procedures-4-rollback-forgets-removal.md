# procedures-4: A rollback erased the record of a removal

**Found by:** a model tester (operator's tools).

**Symptom:** After a removal, a `push --servers replace` and its rollback, an ordinary push listed the server again.

**Cause:** A rollback, like a push, erased the hashes of all items that it displaced.

**Fix:** It keeps those that the log of the restored version has.

**Test:** `RollbackKeepsTheRecordOfTheRemovalThatItRestores`.
