# neighbours-3: AF_XDP missed a new MAC address just after an overflow of the notifications

**Found by:** a model tester (neighbours).

**Symptom:** Within 0.1 s of 1,000 unrelated neighbour changes, a new MAC address of the next hop could cost 200 ms of packets.

**Cause:** Linux reports an overflow once, and then drops notifications silently until the queue is empty. The call that emptied it reported no change.

**Fix:** The call after one that left a backlog reports a change. The tester's case `overflow` passes.

**Test:** `XdpPortTest.ReportsANeighbourChangeAtEveryStepAfterAnOverflow` failed before the fix.
