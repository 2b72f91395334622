# A deferred image looked like a lost volume

**Found by:** a model tester (record-B).

**Symptom:** Just after the start of the only voter with data, `seawall cluster recover` failed and advised a restore, which would have discarded an intact image of 64 MiB or more.

**Cause:** A voter that defers its image answers polls, and named no table in them.

**Fix:** It reports a committed image meanwhile. No node then concludes that data is missing, so the request waits until the image has been read.

**Test:** `ForcedRecoveryWaitsForTheOnlyImage`.

**Cost:** None; the messages are unchanged.
