# images-1: a voter hangs while it merges its image into a full table

**Found by:** a model tester (images), with real processes.

**Symptom:** A site runs without its `data` directories until its table is 90% full. The voters then return with images of the same size. A voter that loads
more slowly than the others stops answering, for over a minute with `max_sessions = 300000`. The recovery awaits it, so every other node is `degraded` meanwhile.
No session of the running site is lost.

**Cause:** Since 0c0a5a9 each voter keeps its image during that snapshot. The fastest resubmits its sessions, so the donor grows to 142% of `max_sessions`.
`SnapshotMerger` still reserves slots for the count that the donor announced at the start. The receiver's partitions overflow, and each insert then scans
them in `drop_excess_entries`. Before that commit the images were discarded.

**Fix:** The merger also estimates the donor's count from each part, and reserves slots for the highest count so far.

**Cost:** The fullest part sets the estimate, so a receiver whose own sessions barely fit beside the donor's may drop a few more of them.

**Test:** `DonorThatGrowsDuringASnapshotStallsNoReload`.
