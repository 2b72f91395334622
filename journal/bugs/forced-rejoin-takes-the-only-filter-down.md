# The rejoin that starts a hold takes the only filter down

**Found by:** a model tester, behind BIRD, with upgraded filters and trackers of release f719d86.

**Promise:** A tracker fault, an upgrade and its rollback lose no packet of a session.

**Trigger:** The mirror is static or a single tap, and one filter is in service, because it is the only one or the other is drained. A tracker stops
gracefully and returns with the earlier release, or a tracker without a vote is upgraded.

**Symptom:** The filter is `down` for one round trip to the trackers, so the router has no filter until BFD is up again. Packets were sent at about 1,000 per second.

| Filters | Added delay to the trackers | Restarts that lost packets | Packets per restart |
|---|---|---|---|
| With f358ade9, one in service | 1 ms | 21 of 21 | 1 to 3 |
| The same | 5 ms | 4 of 4 | 6 |
| The same | None | 0 of 6 | |
| With f358ade9, two in service | 5 ms | 0 of 4 | |
| 503db637, one in service | 5 ms | 0 of 4 | |

A run without a restart lost nothing. A router that brings BFD up more slowly than BIRD would lose more.

**Cause:** `Observer::force_missing_hold`, from [this fix](rollback-before-the-first-upgraded-tracker.md), draws a new incarnation. `HealthMonitor::update_service`
ends `is_serving` until a verified peer has answered that incarnation. That rule is meant for a cancelled leave, but this filter never left.

**Fix:** That incarnation needs no witness, so the filter stays `degraded` during the rejoin.

**Test:** `OneFilterStartsAHoldWhenATrackerWithATapReturnsWithTheEarlierRelease` checks that it keeps serving.
