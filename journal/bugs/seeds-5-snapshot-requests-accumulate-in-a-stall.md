# seeds-5: snapshot requests accumulated in a stalled connection

**Found by:** the simulator, in seed 509182, one of 16,000 valid seeds from 500001. It is a regression of 4d3ec45.

**Symptom:** A filter's links stall for 12 s during a snapshot load. It then needs 2 s instead of 0.6 s to rejoin, and a session expires later than P5 states.

**Cause:** The filter [kept its transfer](disks-2-snapshots-restart-after-a-stall.md), and repeated its whole window of requests every 400 ms. Over 800 requests
were queued on its slow bulk link ahead of the one for a new snapshot, which timed out.

**Fix:** A node repeats no request while its donor has been silent for 400 ms. It does so at the donor's next message.

**Tests:** `SnapshotTimeoutTest.SilentDonorGetsNoRepeatedRequests` and `Campaign.StalledSnapshotRequestsDelayNoExpiry`.
