# rules-7: an older download reverted a confirmed `update-list`

**Found by:** a model tester.

**Symptom:** A periodic download of 5 s overwrote the list that a command had fetched meanwhile.

**Cause:** An update did not state which list it replaces.

**Fix:** It carries the hash of the list from before its download, which the primary compares. A refresh also yields to a command that
changed nothing.

**Test:** `DownloadDoesNotRevertAnUpdateThatOvertookIt`.

**Cost:** A primary of an earlier release refuses an update from another node; the command and refreshes run at the primary.
