# seeds-8: nodes whose clocks stopped revive an expired session (open)

**Found by:** the simulator, with seed 51010839. It has not been shown with real processes.

**Symptom:** A voter and two filters are paused for 12 s, and their clocks stop too. After they resume, the voter has a session again that had expired meanwhile.
Commits bee88f8 and de4737b both show it.

**Cause:** Not traced. The fix of [horizons-2](horizons-2-waiting-packets-revive-sessions.md) measures a pause with the node's own clock, so it cannot detect this one.

**Fix:** None was tried.

**Test:** `Campaign.NodesWhoseClocksStoppedReviveNoSession` is expected to fail.
