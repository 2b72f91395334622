# seeds-8: nodes whose clocks stopped revive an expired session

**Found by:** the simulator, with seed 51010839. It has not been shown with real processes.

**Symptom:** A voter and two filters are paused for 12 s, and their clocks stop too. After they resume, the voter has a session again that had expired meanwhile.
Commits bee88f8 and de4737b both show it.

**Cause:** The seed also corrupts the table of one paused filter. It diverges when it resumes, and then reads the batches of 12 s before its snapshot starts.
`Subscriber::keep_sessions` marked their entries dirty, as if it had seen their packets, and a dirty entry is resubmitted even if it has expired.
With a running clock, `Observer::forget_outdated_hits` hides that. The voter was merely the first to apply the refresh.

**Fix:** Entries of batches that precede the snapshot become unconfirmed, like the rest of the diverged table. They are forwarded, and are resubmitted only if the
snapshot lacks them and has not expired them, or after a packet. No clock is involved.

**Cost:** None is known.

**Tests:** `Campaign.NodesWhoseClocksStoppedReviveNoSession` and `UnconfirmedEntryTest`.
