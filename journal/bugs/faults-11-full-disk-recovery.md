# faults-11: `cluster recover` refused while a recovery waited for running filters

**Found by:** a model tester (faults).

**Symptom:** With full disks on the voters, one failed edit and a restart left no node `ready`. `cluster recover` said
that none was needed.

**Cause:** A recovery awaits a node until its stored set is active, and the command gave up only unreachable nodes.

**Fix:** After 1.5 s the command also releases the reachable nodes that have delivered their sessions.

Without the command, the wait lasted until a disk had room, because restarted voters cannot tell whether that set was active. After 10 s the
filters now run the set, as a restarted filter already did, and the recovery ends once all of them do. The voters' replies name the highest
running version, so that a filter that then loses its disk runs nothing older.

**Cost:** a change that was reported as unavailable takes effect at the filters before a disk has room, instead of then. The log's active
version stays the older one until then.

**Rejected:** ending the wait on the older set is wrong if the voters' disks are old. Activating the set without its quorum would report it as
durable.

**Test:** `RuleEdits.OperatorEndsTheWaitForASetThatVotersCannotStore` and `LastHolderTest.RestartedVotersWithFullDisksRecoverWithoutTheOperator`.
