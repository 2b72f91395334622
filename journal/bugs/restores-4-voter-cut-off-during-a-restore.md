# restores-4: a voter that was cut off during a restore undoes later changes (open)

**Found by:** a model tester (restores). It is a case of [manual-2](manual-2-disk-from-before-a-restore.md) that its fix does not cover.

**Symptom:** A voter kept running behind a cut while the others were restored with `cluster recover`, and a server was added. In 5 of 9 runs the voter's version 8
replaced the site's rules when the cut ended, and that server was lost. A cut-off filter, and a voter that had been stopped or killed, replaced nothing.
The manual says to stop every node, and to force a recovery only if the missing nodes are dead.

**Cause:** In the logged run, the old voter became the primary of a recovery view. Its set was then the active one, and `list_competing_sets` compares no lower version with it.

**Not fixed.** The mark orders only rule sets. The election and the recovery would need it too.

**Test:** `VoterThatWasCutOffDuringARestoreUndoesNoEdit`, an expected failure.
