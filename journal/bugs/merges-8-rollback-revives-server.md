# merges-8: a rollback restores a server that an edit removed

**Found by:** a model tester (merges).

**Symptom:** A push removed alice, edits added and removed her, and a rollback listed her again. Likewise, a push
renames her, an edit removes her, and a rollback lists her under the old name without a note.

**Cause:** The removal of an edited server recorded no identity. And `hash_identity` includes
the name.

**Fix:** An edit that removes or renames an edited server records its identity. So that 30,000 states still fit, that
list holds 65,536 hashes, up to 256 KiB more. The log also links the identities of the last 32,768 renames, in up to 640 KiB:
each has four 32-bit halves of up to 5 bytes in LEB128.
An identity of the address alone was rejected: a rollback would omit a neighbour that the push had removed.

**Test:** `RollbackRestoresNoServerThatEditsAddedAndRemoved`, `RollbackRestoresNoServerThatAnEditRemovedUnderANewName`,
`RollbackFollowsSeveralRenamesAndRestoresTheNeighbour`, `RollbackRestoresAnotherServerWithAFormerName`.
