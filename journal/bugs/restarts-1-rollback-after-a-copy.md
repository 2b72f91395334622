# restarts-1: After a push of `rules show`, a rollback undid the edits of 0.1.0

**Found by:** a model tester (restarts).

**Symptom:** Edits under 0.1.0; upgrade; push the output of `rules show`; `rules rollback 1`. It removed the added servers and
restored the changed and removed ones, without confirmation.

**Cause:** The checks for unrecorded edits depended on what had been pushed since the upgrade. After a copy, they skipped every
rollback. But whether a version lacks those edits depends only on its age.

**Fix:** The change log keeps `unrecorded_version`, the last version that was stored without a log. A rollback to an earlier
version has the checks, and one to that version or a later one is exact.

**Cost:** One more optional field in the change log. Such a rollback needs `--confirm` or `--servers keep` if it changes a
server, even where only pushes made the difference.

**Test:** `test_an_older_version_undoes_no_unrecorded_edit_after_a_push_of_the_shown_rules`,
`PushMerge.NoOlderVersionUndoesAnUnrecordedEditUnconfirmed`.
