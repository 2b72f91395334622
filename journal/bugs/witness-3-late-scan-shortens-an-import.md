# A late scan shortened the class of an import (open for an import during the first scan)

**Found by:** a model tester (witness), beyond the fix of [ledger-4](ledger-4-restart-changes-imports.md).

**Symptom:** A service went from `long` to `short`, and 8 s later sessions were imported as `long`. They became `short` when a paused or
isolated voter returned, or while other edits changed a class every second. 50 of 50 were dropped at idle times below `long`.

**Cause:** Every scan could shorten a timeout, however long after the change, unless its earlier rule set came from the history.

**Fix:** Only a voter's first complete scan after a change shortens. A voter that was paused, stopped or not current for over 1 s shortens
nothing for the changes up to its return. One minimum version expresses all of that.

**Cost:** A session that is confirmed under the old rules but inserted after the first scan keeps the longer class. So do those that a scan
had not reached when every voter was absent, and some when more than four changes of class precede one scan. An idle voter asks its
replication thread every 50 ms whether it is current.

**Still open:** An import between the activation and the end of the first scan is moved like an older session, after one whole old timeout.
Under a primary of release 0.1.0 that scan waits for the upgrade. An entry does not record its origin. Its `active_until` gives the tick of
its last stamp, but a refresh stamps it too, so sparing recent stamps would leave the sessions that were refreshed during a scan in the old
class for good. A mark would change the table's format and the protocol; that was not tried.

**Test:** `test_returning_voter_keeps_the_class_of_an_import`, `KeepsTheClassOfAnImportThatFollowsTheFirstScan`.
`KeepsTheClassOfAnImportThatPrecedesTheFirstScan` is expected to fail.
