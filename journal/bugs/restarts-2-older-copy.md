# restarts-2: After a push of `rules show`, an older copy undid the edits of 0.1.0

**Found by:** a model tester (restarts).

**Symptom:** Edits under 0.1.0; upgrade; push the output of `rules show`; push an output from before those edits. It undid
them without confirmation. A file that `rules import --rules` of 0.1.0 generated also counts as a copy. A handwritten
original file was checked correctly, unless the edits had removed every server.

**Cause:** The fix of merges-3 took all copies for the same file. And the copy of a set without servers lacked `incomplete`.

**Fix:** `rules show` prints the log's [`unrecorded_version`](restarts-1-rollback-after-a-copy.md), and a push sends it. A copy
with another value or none may predate an edit, so each of its pushes has the checks.

Checking every copy was rejected: an operator who always starts from `rules show` could never again remove a server by a
push. The file's `version` cannot date a copy, because the operator raises it.

**Cost:** A maintained copy from 0.1.0 cannot be told from an older one. Its pushes need `--confirm` to change a server, and keep
the servers that it lacks, until the operator takes a new copy. Each push says so. On an upgraded site, `rules show` always
prints an `[edited]` table.

**Test:** `test_an_older_version_undoes_no_unrecorded_edit_after_a_push_of_the_shown_rules`,
`test_a_copy_with_all_unrecorded_edits_removes_its_servers`, `PushMerge.NoOlderVersionUndoesAnUnrecordedEditUnconfirmed`. The
helper `push_copy` of `EditRecordTest` now sends the new key, as the command does.
