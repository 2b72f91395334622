# horizons-2: packets that waited at a paused node revived expired sessions

**Found by:** a model tester (horizons).

**Symptom:** Sessions sent their last packet in the 60 ms before the router noticed a pause, and expired on all other nodes. When the tracker resumed, 109 of 300
were live again; with a paused filter, 64 and 108. Release 0.1.0 does the same. Each did complete a handshake, and lasted one more timeout.

**Cause:** The node looks the waiting packets up in its old table. `HitPeriods` dated those hits at the resume, so `Observer::forget_outdated_hits` kept them.

**Fix:** After a stall, a worker's `InputAgeMonitor` takes each packet's age from the socket's timestamp, up to the stall's duration. A hit that is 10% older
than its session's timeout still sets the dirty bit, but is not dated. It thus refreshes a live session as before, and is forgotten only if the cluster has already
expired the session. AF_XDP has no timestamps, so its frames count as old as the stall. On real nodes, 58 and 61 of 150 sessions returned before, and none after.

**What remains:** The paused node knows only its old timeouts. If a push shortens one during the pause, a packet that is younger than the old
timeout still restores its session, as it was promised that timeout.

**Test:** `WaitingInputTest` and `InputAgeMonitorTest`. `PacketThatWaitedAtAPausedNodeRevivesNoSession` now gives its hit an age.

## Handshakes under old rules

**Found by:** a model tester (transfers), as a lead. Real nodes did not show it.

**Cause:** A tracker that is paused across a push [discards waiting handshakes](replicas-1-paused-tracker-revives-sessions.md) by its old timeouts. The insert queue
dropped the others only if they were queued before the log had caught up.

**Fix:** For 1.5 s after a pause, while the tracker's rules are outdated, the queue notes confirmed flows with the tick from before the pause.

**Test:** `FlowThatIsConfirmedUnderTheRulesFromBeforeAPauseRevivesNoSession`.
