# replicas-1: a resumed tracker brought expired sessions back

**Found by:** a model tester (replicas).

**Symptom:** Clients connected just after a tracker's pause began, and their sessions expired. When it resumed, 56 of 150 were live again without a packet.
Release 0.1.0 does the same.

**Cause:** For 2 s the other trackers still send summaries to a flow's previous owner. They waited in its socket, and it compared their age with its own old tick.
Mirrored packets and unsent confirmations wait in the same way.

**Fix:** After a stall of at least the shortest idle timeout, a worker discards its unsent summaries and confirmations. It takes no evidence from a port until
that has been empty, for at most 1 s. Mirrored packets still count as hits. None of the tester's 150 sessions returns.

[horizons-1](horizons-1-pause-discards-joins-of-every-class.md) limits this to the flows whose own timeout has passed. The hits
revived sessions until the fix of [horizons-2](horizons-2-waiting-packets-revive-sessions.md).

**Cost:** A handshake that only that tracker had gets its session from later packets. Shorter stalls are unchanged. A stall in which the clock stops too is not detected.

**Test:** `TrackerWorkerTest.ConfirmsNoFlowFromSummariesThatWaitedForTheirTimeout` and `ConfirmsNoFlowFromPacketsThatWaitedForTheirTimeout`.
