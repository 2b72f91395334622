# procedures-3: A rollback listed a removed server again

**Found by:** a model tester (operator's tools).

**Symptom:** An edit removed a server and a push listed it. A rollback at a node without the version of the removal listed it too.

**Cause:** Only a push over an existing edited item required the exact version before it. The merge also ignored a removal
if a push had given the ports to another server.

**Fix:** A push that adds an item that an edit removed requires that version too. A rollback ignores an unrelated server
of a file when it looks for a removal.

**Cost:** A node without that version answers 404, and the command asks the next one.

**Test:** `RollbackOfAPushOverARemovalNeedsTheVersionOfTheRemoval`, `RollbackRestoresNoRemovedServerWhosePortsAPushReused`.
