# survivors-2: the primary refused every insert of a slow loading voter

**Found by:** a model tester, by reading 9e1686b. A unit test shows it. It was not repeated with real processes.

**Symptom:** A voter that loads a snapshot over a link with a round trip above 100 ms establishes none of the flows that it confirms.

**Cause:** The fix of [seeds-3](seeds-3-stalled-insert-of-a-loading-node.md) required a reply to a poll of the last 100 ms.

**Fix:** The bound is `kMemberLease`, 1 s. That is still below the 6 ticks by which a node with a version may trail.

**Test:** `ReloadTest.LoadingVoterWithALongRoundTripEstablishesSessions`.
