# horizons-2: packets that waited at a paused node revive expired sessions (open)

**Found by:** a model tester (horizons).

**Symptom:** Sessions sent their last packet in the 60 ms before the router noticed a pause, and expired on all other nodes. When the tracker resumed, 109 of 300
were live again; with a paused filter, 64 and 108. Release 0.1.0 does the same. Each did complete a handshake, and lasts one more timeout.

**Cause:** The node looks the waiting packets up in its old table. `HitPeriods` dates those hits at the resume, so `Observer::forget_outdated_hits` keeps them.

**Not fixed:** No fix has been built. Ignoring the hits could expire a live session early, because a router without BFD sends to the node throughout its pause.
They need their arrival time, such as the socket's timestamp, which neither the ports nor the table's marks carry.

**Test:** `KnownClockIssues.PacketThatWaitedAtAPausedNodeRevivesNoSession` is expected to fail. Without the packet, the session does not return.
A fix must also give that test's hit its arrival time.
