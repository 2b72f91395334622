# A tracker that resumed from a pause took its mirror link for dead

**Found by** a model tester, in a record check behind a real router.

**Symptom.** After a pause of 0.9 to 2 s with joins at other trackers, it was `degraded` for 30 s and advised a repair of the link. All three trackers could be out,
and `drain` was refused.

**Cause.** It read the other trackers' counts of new flows from its queue, and compared them with a period of readiness that the pause had ended.

**Fix.** A lease that has lapsed ends that period before the comparison.

**Test.** `JoinsDuringAPauseOfATrackerAreNoEvidence` fails without the fix. In the tester's case 0 of 6 trackers withdraw, against 3 of 3.

**Cost.** None.
