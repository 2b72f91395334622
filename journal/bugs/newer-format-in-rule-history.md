# After a rollback, the earlier release failed on the rule history

**Found by** model testers (tenants-6 and operator-8).

**How it showed.** `sessions history --client` and `rules rollback` failed with "the rule set has format 4", although the setting had been removed before the rollback.

**Cause.** The history files keep sets of the newer format, and the released programs decode each one.

**Fix.** Sets of format 4 have file names that those programs ignore.

**Still open** for format 3 and commit 6a3d1eb. Commit f719d86 writes and needs those sets under the names that 6a3d1eb reads, so other names would take its history away.
`HistoryHasSetsOfFormat3UnderNamesThatCommit6a3d1ebIgnores` is expected to fail.

**Test.** `RuleStoreTest.HistoryHasSetsOfFormat4UnderNamesThatEarlierReleasesIgnore`.

**Cost.** After a rollback, the history lacks the sets of format 4.
