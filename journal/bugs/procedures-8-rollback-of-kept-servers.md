# procedures-8: The rollback of a push with `--servers keep` left the servers edited

**Found by:** a model tester (procedures).

**Symptom:** After such a push and its rollback, a push no longer removed a server that its file lacked.

**Cause:** The push marked the servers exactly as an edit does, and a rollback keeps edits.

**Fix:** An origin says whether only that option set the mark. A rollback gives such a server the origin that it has in the
restored version, if it is the same there. Clearing every mark that the restored version lacks would have undone an edit that
states a server as it is.

**Cost:** One more bit per item in the change log. After `--servers keep`, an edit that changes nothing makes a version once.

**Test:** `RollbackOfAPushThatKeptTheServersReturnsThemToTheFile`, `PushMerge.MatchesTheModel`.
