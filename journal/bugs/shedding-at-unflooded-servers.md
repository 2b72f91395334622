# A flood at one server shed joins at others

**Found by** a model tester (admission), as a regression against 1fad856.

**Symptom.** Under 20 Mpps at one service, a server with 90 joins per second lost 21 to 47% of them.

**Cause.** Shedding selects a packet with the probability fair count / its service's count. That count saturates at 32,767, so the fair count
had to fall to about 26 to bound the flood, and every service above 26 packets per second lost some too.

**Fix.** `FairSelector` weighs a saturated count 64 times. Three runs then lost no join and no packet of a session. The first guess was the level
that passes only sessions; without it, 42 and 43% of the joins were still lost, and more packets of sessions.

**Test.** `FairSelector.SelectsEveryPacketOfALightTargetBesideASaturatedCount`.

**Cost.** One comparison per selection. A service with over 16,000 misses per second and worker gets a smaller share than lighter ones.

**Second case.** Beyond a backlog of 40 ms, joins at all servers were shed. That level now [admits quiet addresses](../shedding.md#quiet-addresses-at-the-last-level):
`LoadShedder.LastLevelAdmitsAJoinAtAnUnfloodedServer`.
