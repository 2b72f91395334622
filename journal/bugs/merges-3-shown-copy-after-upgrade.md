# merges-3: a pushed copy of `rules show` turns 0.1.0's API servers into the file's

**Found by:** a model tester (merges).

**Symptom:** `add-server bob` under 0.1.0; upgrade; push `rules show` plus one rule; push the usual file. It reports
"Servers removed: bob" without confirmation.

**Cause:** `mark_unlisted_servers` marks only the servers that the first file lacks, and that push then clears
`has_unknown_origins`.

**Fix:** A push says whether its file has `incomplete = true`, or is a copy from 0.1.0 (merges-4). Such a push leaves the
origins unknown for the first file that is no copy. Further pushes of a copy change and remove servers as usual, because
0.1.0's manual suggests maintaining one. Treating every push that lists all servers as a copy was rejected: on a site without
edits, the first removal of a server would have no effect, however late. [restarts-2](restarts-2-older-copy.md) limited this to
copies that contain every unrecorded edit.

**Cost:** One optional byte in the change log. A copy from which the operator deletes that key counts as the usual file.

**Test:** `test_origins_stay_unknown_after_a_push_of_the_shown_rules`, `CopyThatIsPushedAgainChangesAndRemovesItsServers`, and
`UnrecordedServerSurvivesAPushOfAllServers`. The last now pushes the text of `rules show`; its earlier input was identical to
a usual file that lists both servers.
