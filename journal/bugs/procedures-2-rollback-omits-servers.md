# procedures-2: A rollback omitted edited servers after an unrelated edit

**Found by:** a model tester (operator's tools).

**Symptom:** A `push --servers replace` removed edited servers. After an edit of another server, the rollback did not restore them.

**Cause:** Any later edit counted as a possible removal of every edited item, although the log has the hash of each removal.

**Fix:** The rollback relies on those hashes unless the log began, or may have evicted one, after the restored version.
The log counts the hashes that it has added, in an optional last field.

**Test:** `RollbackRestoresAnEditedServerAfterAnUnrelatedEdit`, `RollbackRestoresAnEditedServerWhenTheRecordIsFull`.
