# limits-4: A copy without `incomplete` undid later edits of 0.1.0

**Found by:** a model tester (limits).

**Symptom:** Upgrade; push a policy file; save `rules show`; downgrade; edit; upgrade; push a policy file; push the saved copy.
A removed server returned and a changed port reverted, without confirmation.

**Cause:** The command sent `unrecorded_version`, and the primary compared it, only for a file with `incomplete = true`.

**Fix:** Either key makes a file a copy.

**Cost:** After a downgrade, a maintained file with the earlier `unrecorded_version` needs `--confirm` to change a server, and each push
says so.

**Second fix:** A copy from a cluster that had never run 0.1.0 had neither key, and could be identical to a handwritten file.
`rules show` now always prints `unrecorded_version`, which is 1 in such a cluster. A file without the key has 0.

**Test:** `test_a_copy_with_known_origins_undoes_no_later_unrecorded_edit`, `CopyWithKnownOriginsUndoesNoLaterUnrecordedEdit`,
`CopyFromBeforeAFirstDowngradeUndoesNoUnrecordedEdit`.
