# A filter that stalls repeatedly skips its backoff

**Found by** a model tester. 0.2.0 waits.

**Symptom.** After stalls of under 1 s, each long enough for the router to drop it, a filter returns within 0.03 s instead of 0.5, 1, 2 and 4 s. No packet was lost, but it keeps delaying some.

**Cause.** A lease that ends in the node's own stall [does not count](own-stall-counted-against-peers.md), and BFD is up again before the replication thread sees that it was down.

**State.** Open. Counting every stall again would hold filters out after a pause of the whole machine. The BFD thread would have to count the router's withdrawals.

**Test.** `FilterThatStallsRepeatedlyWaits` is expected to fail.
