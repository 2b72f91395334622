# horizons-3: the pause of a holder of extra sessions left the router no filter

**Found by:** a model tester (horizons).

**Symptom:** Without a quorum, two filters had [withdrawn for one with extra sessions](witness-5-filter-serves-before-extra-sessions.md), which was then paused.
All traffic was lost for about 100 ms, of which 41 to 52 ms had no route. Before that withdrawal existed, a third was lost for 45 ms. After SIGINT, 8 probes had no route.
The window is the transfer: about 2 s at full size.

**Cause:** `CatchUpGate::is_serving_filter` trusted the holder for `kPeerTimeout`, 100 ms, while BFD takes 60 ms. After SIGINT, the holder
ended its BFD session before it told the other filters.

**Fix:** A filter returns once the holder has been silent for its BFD detection time minus one poll interval, from 40 to 100 ms. It withdraws again only
after it has heard the holder for 20 ms, because the first replies can name a BFD session that has failed. It also polls such a holder continuously: with over 17 filters,
the rotation of the polls had made the holder seem silent.

On real nodes the loss ended after 51 ms instead of 90 ms, within the 60 ms of [limit 1](../../docs/promises.md#limits). The last 6 ms had no route, because
BFD detects a pause after 40 to 60 ms.

After SIGINT, a `degraded` filter with extra sessions announces its stop and serves for another 120 ms. On real nodes the other filter was in use after 2 ms,
and no probe of its sessions was lost.

**Cost:** That stop takes 120 ms longer. A stall of the holder's replication thread for 40 to 100 ms now brings back filters that lack its sessions, until 20 ms after its end.

**Test:** `ReloadTest.FilterReturnsBeforeTheRouterWithdrawsAPausedHolder`, the two tests after it, `FilterReturnsBeforeAnInterruptedHolderWithdraws` and `LargeSiteReloadTest`.
