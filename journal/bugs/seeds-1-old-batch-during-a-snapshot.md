# seeds-1: an old batch revived a session during a snapshot load

**Found by:** the simulator, in seed 302149, one of 12,000 valid seeds from 300001.

**Symptom:** A voter's links stall, and it then pauses for 9 s. When it resumes, a session that expired a second earlier is live again without a packet.

**Cause:** The voter started a snapshot while batches from before its pause were still arriving. A loading node keeps the sessions of a batch that
it cannot apply as dirty entries, so that a filter forwards them. It kept expired ones too, and resubmitted them after the load.

**Fix:** It skips an entry if the snapshot includes its batch and the entry has expired by the snapshot's clock. If a later batch has refreshed
that session, the snapshot has it. Batches of another branch, whose ticks are not comparable, are kept whole as before.

**Cost:** A loading filter gets such a refreshed session from the later batch or the snapshot, and no longer from the expired entry.

**Not covered:** an old batch that reaches a diverged node before its snapshot starts, and an entry that expires during the load. No seed has shown either.

**Test:** `Campaign.BatchFromBeforeASnapshotRevivesNoSession`.
