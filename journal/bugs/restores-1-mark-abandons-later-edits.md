# restores-1: a restore's mark abandons later edits whose only holder crashes (open)

**Found by:** a model tester (restores), in the fix of [manual-2](manual-2-disk-from-before-a-restore.md), which caused it.

**Symptom:** A site's first start had needed `cluster recover`. A later forced recovery went on with version 2, without the only holder of the confirmed
version 4, which had 45,000 more servers. That node returned and was killed before its set had been transferred. Without any client's change, the site activated
version 2 again as version 5, so the node's next start brought nothing back. No warning was logged. `rules show 4` still printed the set.
Version 4 returned without the crash, without the forced first start, and before the fix.

**Cause:** `RuleCoordinator::supersedes_by_restore` takes a set that it cannot fetch for one from before the restore. The mark stays in the change log for good.

**Not fixed.** `start_edits` could renumber the stored set by itself only if its view is later, or a reachable node holds the higher set. In a trial, that
kept version 4 with real processes, and passed the unit tests of restores and rules. The simulator was not run.

**Why the change stays:** This takes two forced recoveries and a crash during one transfer, whereas manual-2 took a restore and a returning machine.

**Test:** `EditsAfterARestoreSurviveACrashOfTheirOnlyHolder`, an expected failure.
