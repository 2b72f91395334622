# `cluster remove` corrupted a cluster.toml with `#since-0.2.0` keys

**Found by:** a model tester (operator-7).

**Symptom:** The previous table got the last key of the removed one, so no node could start with the file.

**Cause:** The editor took such a line for a comment of the next table.

**Fix:** The editor finds the tables in the text that the loader reads. A table that it writes keeps the prefix of each line that the file has only with it.

**Test:** `ClusterEditorTest.ALineWithTheNewKeyPrefixBelongsToItsTableAndKeepsThePrefix`.

**Cost:** None.
