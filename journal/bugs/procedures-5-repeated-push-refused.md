# procedures-5: A repeated push was refused after a server was added and removed

**Found by:** a model tester (operator's tools).

**Symptom:** "That number is already in use for other content", for an unchanged file.

**Cause:** The edits left an unused shipped profile in the set.

**Fix:** The comparison of a repeated push ignores unchanged shipped profiles that only the active set has.

**Test:** `PushCanBeRepeatedAfterTheLastServerOfAProfileIsRemoved`.
