# horizons-3: the pause of a holder of extra sessions leaves the router no filter (open)

**Found by:** a model tester (horizons).

**Symptom:** Without a quorum, two filters had [withdrawn for one with extra sessions](witness-5-filter-serves-before-extra-sessions.md), which was then paused.
All traffic was lost for about 100 ms, of which 41 to 52 ms had no route. Before that withdrawal existed, a third was lost for 45 ms. After SIGINT, 8 probes had no route.
The window is the transfer: about 2 s at full size.

**Cause:** `CatchUpGate::is_serving_filter` trusts the holder for `kPeerTimeout`, 100 ms, while BFD takes 60 ms.

**Not fixed:** No fix has been built. With a shorter timeout, a holder that is only slow, as while it carries the site and serves the transfers, would bring back
filters that lack its sessions. Undoing the withdrawal would drop those sessions for the whole transfer without any further fault.

**Test:** `ReloadTest.FilterReturnsBeforeTheRouterWithdrawsAPausedHolder` is expected to fail.
