# seeds-9: a session is established late after the primary's failure (open)

**Found by:** the simulator, with seed 52000895, the only violation in 4,000 valid runs on 7334cc5. It has not been shown with real processes.

**Symptom:** The primary loses power, and a flow that was submitted at that moment is not established 1.3 s later. Commit bee88f8 shows it too.

**Cause:** The failover is not slow: the next view starts after 170 ms, and establishes other flows at once. The flow has three packets in all, at 2265, 2365 and 2465 ms.
The mirror sends each to the primary, which loses power at 2266 ms, before it has sent the insert. The router, with a detection time of 900 ms, notices at 2944 ms.
No other tracker ever sees the flow. This is the known issue of a tracker that fails after the mirror gave it a flow's packets.

**No fix is possible for this run:** The only evidence of the flow was in the failed machine's memory for 1 ms, and any way of copying it leaves such an interval.
The session was never established, so P1 does not cover it. The checker, which times a flow from its first submission, is unchanged.

**Test:** `Campaign.SessionIsEstablishedInTimeAfterThePrimaryLosesPower` is expected to fail.
