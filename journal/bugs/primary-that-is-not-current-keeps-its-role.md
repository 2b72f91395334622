# A primary that could order nothing kept its role

**Found by:** a model tester.

**Symptom:** With a round trip of 130 ms on the primary's links, ticks and rule pushes stopped for the whole fault. A primary that stalled for 128 of every 160 ms established no session.
Both backups were `ready` throughout.

**Cause:** A lease is 120 ms, and the backups' timeout 150 ms. Between the two, the primary was heard, but was not current or distrusted every poll.

**Fix:** A primary that has not been current for 1.5 s hands over to a backup that is. The stalling one now [trusts polls that were not delayed](own-stall-counted-against-peers.md), and keeps its role.

**Test:** `ReadinessTest.PrimaryThatIsTooDistantToBeCurrentHandsOver` and `StallOfAllNodesChangesNoViewAndDelaysNoLaterSession`. Both of the tester's scenarios establish all 1,000 sessions per second.

**Cost:** One view change.
