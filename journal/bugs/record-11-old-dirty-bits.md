# A healed partition revived a few expired sessions

**Found by:** a model tester (record).

**Symptom:** Clients with a 3 s timeout stopped just after their filter was cut off. When it returned 20 s later, 13 to
18 of 800 sessions were live again, with a second row in the history.

**Cause:** A dirty bit has no time, so the filter reported its old hits as new ones.

**Fix:** A node knows a bound on the time of its last hit: the end of its member lease, or the last hit that it marked
after that. If that is over a timeout ago when it becomes current again, it removes the dirty entries that the cluster
has expired, and encodes its pending submissions again. It does not while a recovery awaits a node.

**Rejected:** A time for each dirty entry does not fit into a slot.

**Test:** `ReloadTest.HitFromBeforeALongPauseRevivesNothing`.
`ReloadTest.DivergedFilterResubmitsOnlyTheExpiredSessionThatHadAPacket` checks that a recent hit still counts.

**Elsewhere:** The simulator then found the same for the uncommitted batches of a returning primary, in 2 of 600
`table-turnover` seeds. Their entries now wait until the node is current, and its clock decides
(`ReloadTest.UncommittedInsertOfAnOldPrimaryExpiresDuringItsAbsence`).

**Second fix:** One recent hit still revived every other dirty entry. A hit on a node that is no member now stores the number of the
current period, of about 1 s, in an array beside the slots. A returning node removes an expired dirty entry whose period is a timeout old.
No dirty bit is cleared during the network partition, and a number that has wrapped only makes a hit seem recent.

**Its cost:** 3.3 bytes per `max_sessions`, committed at the first such hits, and one more cache miss for each of them. The speed was not measured.

**Its tests:** `LifetimeTest.RecentHitAtACutOffFilterRevivesNoOtherSession`, and `HitAtACutOffFilterCountsForAWholeTimeout` for the other direction.
