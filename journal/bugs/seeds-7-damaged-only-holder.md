# seeds-7: the only holder drops its intact sessions after a bit flip

**Found by:** the simulator, in seed 910082, one of 3,000 valid seeds from 910001 on 8ad7eef. 5d781e5 fails too. It was not repeated with real processes.

**Symptom:** All nodes but one voter lose power and return with old disks. Meanwhile a bit flips in that voter's table. It then removes an undamaged
session before its timeout, which violates P5.

**Cause:** The session shared a partition with a damaged entry. After a checksum mismatch, a node discarded every entry of that partition that the
next snapshot did not confirm, so that damage cannot spread. Here that snapshot was empty.

**Fix:** The node searches for single-bit errors that explain the whole mismatch: one in the key of each entry that a look-up no longer reaches,
or one in a value. The checksum then proves the other entries intact, and they are resubmitted like those of other partitions.

**Limit:** After other damage the checksum cannot tell intact entries from wrong ones, so the partition's unconfirmed entries are still discarded.

**Tests:** `KnownStateLoss.DamagedOnlyHolderKeepsItsIntactSessions`, `TableAdoptionTest.SingleBitErrorCostsNoOtherSession` and
`UnexplainedDamageDiscardsThePartition`.
