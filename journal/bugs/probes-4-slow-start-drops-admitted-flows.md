# probes-4: the slow start dropped admitted players' packets

**Found by:** a model tester (probes).

**Symptom:** 300 active flows used 65% of a budget that one heavy host kept contended. They lost 126 to 171 packets in each graceful upgrade,
and up to 103 after `drain --resume`. Before the [slow start](checks-4-initial-bursts.md) they lost none.

**Cause:** Once any rank had made a bucket contended, the slow start doubled the cost of every token, so the players needed 130% of the share.

**Fix:** The slow start is reverted. Before that, exempting admitted flows from the doubled cost ended this loss, but the slow start also
[refused verified clients](slow-start-refuses-verified-clients.md).

With that exemption and 73% of the budget, one of two runs lost about 95 packets 0.8 to 1.1 s into each drain, when no filter had a slow start.
The two remaining filters are offered 110% of their shares until they take over the third, which is the likely cause.

**Test:** A unit test lost 590 of 4,000 packets in a slow start. It was removed with the slow start, whose start time it set.
