# The simulator reported a revived session in rare seeds

**Found by:** the simulator's check that no expired session returns, in 3 of 20,000 valid seeds on c89eec1, and in one more on f4db178.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 23904 | A deposed primary resubmitted its uncommitted inserts, although the table already had them. They expired in the same tick. | It skips the entries that its table has. | `StoreTest.TruncatedEntryThatTheTableCoversIsNotResubmitted` |
| 5481 on f4db178 | A node that could not reach the primary kept resending a refresh. Another node had reported the same hits, and the session had expired when it arrived. | A refresh is encoded again from the dirty bits before a late resend. | `RefreshTest.ResentRefreshRevivesNoSessionThatAnotherNodeHadCovered` |
| 15713 | The checker. A tracker expired the session, saw a packet and submitted it anew. A node a few milliseconds behind then expired it too, which made the checker forget that packet. | The checker ignores an expiry within 120 ms of such a submission. | The seed |
| 10165, 101764 | A voter's clock stood still during a pause of 11 to 13 s, so its queued inserts seemed younger than 3 s. It then loaded a snapshot and named no version, so the primary could not tell their age either. | No tick is shorter than 250 ms. A tracker that sees over 12 ticks pass in under half of their time drops its queued inserts. | `Campaign.InsertFromBeforeAClockStopRevivesNoSession` |
| 4000427 on ac42d612 | The checker. An injected corruption added a tick to one entry, and its filter was verified again in exactly that tick. No node can tell that value from a refresh of an abandoned branch, which it must resubmit. | It counts as `exception-damaged-memory`, only if the session expired with the value that was corrupted. | The seed |

A node whose clock stood still can still report an old hit as a recent one. That session did have an unreported packet, so the checker accepts it.
