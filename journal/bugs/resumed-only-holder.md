# Filters stay in use without the sessions of a resumed holder (open at large sites)

**Found by:** the [independent check](../independent-check.md), as finding V.

**Symptom:** A paused filter resumed as the only holder of some sessions. The other filters dropped those for up to 0.6 s
instead of 250 ms. No session was lost for good.

**Cause:** A filter that is behind withdraws only for a replacement that the routers can use, and the holder's BFD session stays
down for 250 ms after its pause. Until then the others must catch up. Three things delayed that:

| Delay | Fix | Test |
|---|---|---|
| A paused node's kernel accepts connections. On its return it ran a key exchange, of about 5 ms, for every attempt that had timed out, before the current ones. This grew with the pause and the cluster. | It closes a connection that the peer has closed, before the key exchange | `PeerNetworkTest.AbandonedHandshakeCostsNoKeyExchange` |
| After timed-out handshakes, a node waited up to 0.8 s before the next, unless the peer opened a connection itself. This was not seen on real nodes. | It waits 25 to 50 ms. The timeout of up to 8 s still paces the attempts, and refusals keep the long delay. | `PeerBackoff.LinkToAResumedPeerReturnsWithin250Milliseconds` |
| A filter waited 30 ms for its old upstream | Without a primary it changes at once, unless that upstream is ahead too | `LastHolderTest.FilterCatchesUpOrWithdrawsWhenTheOnlyHolderResumes` |

**Measured:** the time from SIGCONT until two stale filters had the holder's 50 sessions, with all nodes on 4 cores of a loaded machine.
The other nodes had restarted with empty disks.

| Filters | Pause | Before the first two fixes | After |
|---|---|---|---|
| 3 | 23 s | 224 ms | 83 ms |
| 16 | 10 s | 1,183 and 1,591 ms | 105, 434, 475 and 477 ms; 677 ms beside a build |

**Still open:** With 16 filters, most runs exceed 250 ms. The holder still runs a key exchange with every peer in each direction, here on cores that
it shared with 18 nodes. How much of the time that explains was not measured. The replication protocol alone took at most 55 ms with 16 filters and
94 ms with 32, in the unit tests' cluster with a link delay of 10 ms.

**Test:** `ResumedHolder.FilterOfALargeSiteCatchesUpOrWithdrawsWithin250Milliseconds`, expected to fail. It shows that the other filters stay in use
until the holder's links return. It takes the time for that from the table above, and does not measure real handshakes.

**Cost:** A silent peer gets a handshake every 8.04 s instead of every 8.6 s. `TimeoutsDoubleTheTimeoutAndTheDelayUpToTheirLimits` demanded the
long delay after timeouts. It now checks the same numbers for refusals, and the test above checks the timeouts.
