# Filters stay in use without the sessions of a resumed holder (open on overloaded machines)

**Found by:** the [independent check](../independent-check.md), as finding V.

**Symptom:** A paused filter resumed as the only holder of some sessions. The other filters dropped those for up to 0.6 s
instead of 250 ms. No session was lost for good.

**Cause:** A filter that is behind withdraws only for a replacement that the routers can use, and the holder's BFD session stays
down for 250 ms after its pause. Until then the others must catch up. Five things delayed that:

| Delay | Fix | Test |
|---|---|---|
| A paused node's kernel accepts connections. On its return it ran a key exchange, of about 5 ms, for every attempt that had timed out, before the current ones. This grew with the pause and the cluster. | It closes a connection that the peer has closed, before the key exchange | `PeerNetworkTest.AbandonedHandshakeCostsNoKeyExchange` |
| After timed-out handshakes, a node waited up to 0.8 s before the next, unless the peer opened a connection itself. This was not seen on real nodes. | It waits 25 to 50 ms. The timeout of up to 8 s still paces the attempts, and refusals keep the long delay. | `PeerBackoff.LinkToAResumedPeerReturnsWithin250Milliseconds` |
| A filter waited 30 ms for its old upstream | Without a primary it changes at once, unless that upstream is ahead too | `LastHolderTest.FilterCatchesUpOrWithdrawsWhenTheOnlyHolderResumes` |
| The holder started the key exchanges with all peers together, so none finished early | Each channel starts one per iteration of its event loop | `PeerHandshake.FirstLinkDoesNotWaitForTheKeyExchangesOfAllPeers` |
| Each reply to a poll that had waited queued a handler on the thread that runs the handshakes | A connection has at most one such handler | None; only measured |

**Measured:** the time from SIGCONT until two stale filters had the holder's 50 sessions, with all nodes on 4 cores of a loaded machine.
The other nodes had restarted with empty disks.

| Filters | Pause | Before the first two fixes | After |
|---|---|---|---|
| 3 | 23 s | 224 ms | 83 ms |
| 16 | 10 s | 1,183 and 1,591 ms | 105, 434, 475 and 477 ms; 677 ms beside a build |

The last two fixes were measured by the last lost probe after SIGCONT, with 16 filters and a pause of 10 s. The nodes shared 21 cores with other work, at a load
average of 50 to 160.

| Restarted during the pause | Before | With the fourth fix | With both |
|---|---|---|---|
| The voters | 44 to 411 ms, 5 of 9 runs over 250 ms | 294 and 742 ms | 31 to 226 ms in 8 runs |
| All but two filters | 216 to 567 ms, 6 of 7 runs over 250 ms | 89 to 207 ms in 6 runs | 79 and 293 ms |

Two runs of each row's last column used the final code, and the other runs with a fix used a prototype.

**Still open:** The holder's `peer-live` thread needs about 100 ms of CPU time for 18 peers, and nothing bounds its wait for a core. In the run of 293 ms it ran for 68 ms and
waited for 440 ms. With real-time priority, the loss ended after 64 ms even without the last two fixes. On 4 of those cores it had lasted 1.5 and 4.6 s, which was not repeated
with the fixes, and a site of 32 filters did not run under that load. The other filters cannot withdraw instead,
because they know of no holder until a link returns. The replication protocol alone took at most 55 ms with 16 filters and
94 ms with 32, in the unit tests' cluster with a link delay of 10 ms.

**Test:** `ResumedHolder.FilterOfALargeSiteCatchesUpOrWithdrawsWithin250Milliseconds`, expected to fail. It shows that the other filters stay in use
until the holder's links return. It takes the time for that from the first table, and does not measure real handshakes.

**Cost:** A silent peer gets a handshake every 8.04 s instead of every 8.6 s. A test demanded the long delay after timeouts. As
`PeerBackoff.RefusalsDoubleTheTimeoutAndTheDelayUpToTheirLimits`, it now checks the same numbers for refusals, and `LinkToAResumedPeerReturnsWithin250Milliseconds` checks the timeouts.
