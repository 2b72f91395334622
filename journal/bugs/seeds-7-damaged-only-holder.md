# seeds-7: the only holder drops its intact sessions after a bit flip (open)

**Found by:** the simulator, in seed 910082, one of 3,000 valid seeds from 910001 on 8ad7eef. 5d781e5 fails too. It was not repeated with real processes.

**Symptom:** All nodes but one voter lose power and return with old disks. Meanwhile a bit flips in that voter's table. It then removes an undamaged
session before its timeout, which violates P5.

**Cause:** By the trace, the voter finds the damage and no longer counts as intact. The recovery takes the empty table of the old disks, and the voter loads it.

**Not fixed:** No fix was tried. The voter could resubmit the sessions of its undamaged partitions.

**Test:** `KnownStateLoss.DamagedOnlyHolderKeepsItsIntactSessions` is expected to fail.
