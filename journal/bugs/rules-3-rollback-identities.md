# rules-3 to rules-6 and rules-8: a rollback did not undo exactly one push

**Found by:** a model tester. The reference model found further forms.

**Symptom:** A rollback deleted a permanent rule or a transferred server, gave a block to another server, ended overrides from before the
push, listed a server twice, and restored a feed without its updates.

**Cause:** The record of edits named items by position or address, and did not say when an edit was made. Overrides of two versions were
merged by address first, and moved afterwards. A node could restore any version since the previous push.

**Fix:** See [rollback identities](../rollback-identities.md). A push that replaces a feed's source now requires the version just before it
for its rollback, as a push over an edit does.

**Test:** `tests/unit/rules/rollback_test.cpp` and `rollback_model_test.cpp`.

**Cost:** See that entry.
