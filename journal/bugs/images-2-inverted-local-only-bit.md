# images-2: one inverted bit at the only holder blocks a recovery

**Found by:** a model tester (images), with real processes. Release 0.1.0 fails too.

**Symptom:** All nodes but one voter restart with empty disks, and bit 40 of one slot's state is inverted in that voter's memory. The others load its
snapshot repeatedly, each time with a digest mismatch. The site was not ready after 85 s.

**Cause:** That bit is `kLocalOnly`, which the partition's checksum omits. The holder leaves the entry out of its snapshots but still counts it in its digest,
and never detects the damage.

**Fix:** Each partition also counts its entries with `kLocalOnly`, and every check of its checksum compares that count. The holder then reloads,
and keeps all sessions of the partition. The counts are in no file or message, so digests and memory files are unchanged.

**Related:** An inverted `kIpv6` bit was detected but not explained, so the only holder discarded that partition: 1,037 of 19,998 sessions in one run.
The repair now tries that bit too, and drops only the damaged session, as for every other bit of a key.

**Tests:** `DonorDetectsAnInvertedLocalOnlyBit` and `InvertedIpv6BitDiscardsNoOtherSession`.
