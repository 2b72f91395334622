# probes-4: the slow start dropped admitted players' packets

**Found by:** a model tester (probes).

**Symptom:** 300 active flows used 65% of a budget that one heavy host kept contended. They lost 126 to 171 packets in each graceful upgrade,
and up to 103 after `drain --resume`. Before the [slow start](checks-4-initial-bursts.md) they lost none.

**Cause:** Once any rank had made a bucket contended, the slow start doubled the cost of every token, so the players needed 130% of the share.

**Fix:** Packets of admitted flows pay the normal cost, unless their sender is heavy. They keep the slow start's tolerances: with the full
ones, a flood of running flows would go before the first packets of verified players. The tester's case now loses no packet.

At 73%, one of two runs lost about 95 packets 0.8 to 1.1 s into each drain, when no filter has a slow start. The two remaining filters are
offered 110% of their shares until they take over the third, which is the likely cause.

**Cost:** A flood of admitted flows, each at a player's rate, again adds a returning filter's burst without repaying it.

**Test:** `SlowStart.DropsNoPacketOfAdmittedFlowsBesideAHeavyHost` lost 590 of 4,000 packets before the fix.
