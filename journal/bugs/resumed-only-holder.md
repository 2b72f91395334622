# Filters stay in use without the sessions of a resumed holder

**Found by:** the [independent check](../independent-check.md), as finding V.

**Symptom:** A paused filter resumed as the only holder of some sessions. The other filters dropped those for up to 0.6 s
instead of 250 ms. No session was lost for good.

**Cause:** Known only in part. A filter that is behind withdraws only for a replacement that the routers can use, and the
holder's BFD session stays down for 250 ms after its pause. Until then the others must catch up, so any delay of that adds to
the loss. In one run the holder's replication thread stalled for 113 ms; the logs do not explain the rest.

**Fix (in part):** A trace of the unit test showed that a filter waited 30 ms for its old upstream before it subscribed to the holder. Without a
primary it now changes at once, unless that upstream is ahead too.

**Test:** `LastHolderTest.FilterCatchesUpOrWithdrawsWhenTheOnlyHolderResumes`. With links of 45 ms and a stall of 80 ms, the filter needed 268 ms.

**Still open:** Those 30 ms do not explain 0.6 s. A reading of `PeerSender` gives a cause that fits, but was not reproduced on real nodes. A paused
node's kernel accepts connections, so each handshake with it times out, and `PeerBackoff` then waits up to 0.8 s before the next one. A holder
that resumes in that interval gets no poll until it ends. That back-off [protects overloaded nodes](../peer-links.md#back-off), so it stays; ending it when
the peer completes a handshake of its own was not tried. `PeerBackoff.LinkToAResumedPeerReturnsWithin250Milliseconds` is expected to fail.

**Tried:** Without injected delays the filter catches up within 60 ms. A log of 100,000 sessions takes no longer than one of
400, because the test cluster has no bandwidth limit.
