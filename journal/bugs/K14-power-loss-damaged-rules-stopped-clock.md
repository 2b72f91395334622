# K14: a power loss, damaged rule files on every node, and a stopped clock

**Found by:** the project's own list of known limits, and a reading of the released commit.

**Symptom:** A power loss of the whole site loses the last second's sessions. If the rule files of every node are damaged, the
rule version goes back. A filter whose clock stood still during a pause is `ready` with an old table for 120 ms.

**Cause:** A session is established once two voters hold it in memory, before their disks are synced. A rule set without an intact
copy cannot be restored. A lease is measured on the clock that stopped.

**Fix:** None of the three is fixed. Only the cases in which a holder survives out of reach are: a recovery now awaits that node or
the operator. See [the three limits](../three-limits.md).

**Still open:** The first two are the third [accepted limit](../../docs/promises.md#limits). Closing the first would put a disk
sync into every join, which was not tried. The third exceeds the assumed clock error of 10%, and no local check covers it unless
every commit waits for every filter.

**Test:** For a surviving holder, `CompoundFault.NoFilterIsReadyAfterAPowerLossWhileOneIsMissing`,
`RecoveryTest.ReturningHolderDeliversItsSessionsBeforeItHasLoaded` and
`RecoveryTest.NoNodeIsReadyBeforeTheOnlyHolderHasDeliveredItsRules`. For one damaged file, the older
`RuleStoreTest.DamagedFileFallsBackToTheHistory`. Each open part has a test that is expected to fail. The alternatives
were examined, and none was built:

| Test | Alternative | What it breaks |
|---|---|---|
| `KnownStateLoss.PowerLossOfTheWholeSiteLosesNoSession` | Sync two disks before a commit | A failed write must delay no session, and a slow sync exceeds the 250 ms of P1 |
| `KnownStateLoss.NoOlderRulesRunAfterEveryCopyIsLost` | Stay `down` until the next push | A site without any file cannot tell this from its first start. Where an image names the lost version, waiting drops every session that the image restored. |
| `KnownClockIssues.FilterWhoseClockStoppedIsNotReadyWithAnOldTable` | Make every commit wait for every filter, or ask the voters for each packet | A dead filter would stop all joins, or no filter would forward without a quorum. The resumed filter's memory and clock are those of one that never paused. |
