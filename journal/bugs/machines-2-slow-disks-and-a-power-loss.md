# machines-2: with slow disks, a power loss cost seconds of sessions

**Found by:** a model tester, on separate machines.

**Symptom:** With every voter's disk at 4 MiB/s and 315,000 changes per second, a power loss of the site cost 6.4 s of sessions.

**Cause:** Inserts waited behind refreshes, in the writer's queue and in the page cache. Each sync covered what had arrived during the previous one, so syncs grew without a bound.

**Fix:** The writer measures its syncs, and estimates what the disk transfers in 250 ms beyond its latency (`SyncBudget`). The log gets only that much per sync, and a snapshot half.
The inserts of the batches that must wait are written at once, as early records, also after the image has fallen off the ring. A restart keeps those that the image's log has
not reached as extra sessions, for which a recovery waits. Refreshes need not survive, because a recovery starts a hold.

An early record repeats the header of the last written batch, which every release skips. So the format version is unchanged.

| Rejected on paper | Why |
|---|---|
| Inserts wait for a synced disk | Refreshes alone could stop all joins, as in [an earlier bug](slow-disks-closed-the-gate.md) |
| The primary paces refreshes by the disks | A stalled disk would stop the ticks, and the members would be lost |
| A second file for inserts | Its syncs would wait behind those of the image |
| A budget from bytes per second alone | It shrinks to nothing on a disk whose syncs are slow at any size |

**Runs:** 3 trackers and 2 filters behind BIRD, about 60 joins per second, and busy sessions with a timeout of 2 s. A preloaded library limited the rate of each image's syncs. After 30 s all nodes
were killed, and the images truncated to what they had synced. The machine was busy, and each figure is one run.

| Busy sessions, disk | Oldest lost join before | After |
|---|---|---|
| 50,000, 400 kB/s | 2.5 s | 1.09 s |
| 100,000, 450 kB/s | 13.7 s | 0.36 s |

**Tests:** `OverloadedDiskTest` and `SyncBudget`.

**Cost:** While its disk is behind, a voter looks each entry up once more and writes inserts twice, unless they are over half of the log.

**Still open:**

- Inserts alone may exceed every disk, as in the tester's run with 320,000 joins per second. They do not wait for it.
- An image takes early records for 40% of `max_sessions`, which is what a restored table has slots for. The voter then reports its disk.
- The sync that first finds the disk slow is as long as before.
