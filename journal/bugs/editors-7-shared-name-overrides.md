# editors-7: a rollback dropped or revived the overrides of servers with one name

**Found by:** a model tester.

**Symptom:** Two servers shared a name. After edits at one, a rollback dropped the block and the mode of the other, or restored ones that an edit had ended.

**Cause:** The key of an override had its owner's name and no address, so an edit, a push or an expiry at one server changed the record of both.

**Fix:** The key has the address while the name is shared. A name can become unique or shared between two versions, so a rollback looks up both
forms. For a name that the restored version shares, the form without an address counts only with a later removal at that address.

**Test:** `SharedNameRollbackTest` in `tests/unit/rules/rollback_test.cpp`.

**Cost:** An edit of an override of a named server makes up to three more passes over the servers. Larger changes build an index of the names.
