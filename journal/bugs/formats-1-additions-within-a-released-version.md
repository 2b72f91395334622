# This build could not exchange rule sets with commit f719d86

**Found by:** a model, comparing the formats with that commit's once it counted as released.

**Cause:** Two fields had been added within version 3 of the replication message, and four settings within rule format 3. A node of f719d86
refuses a rule chunk or a request with the added byte, so no rule set could reach or leave it. The check for a mixed cluster also took it for a
node that answers barriers and reads tokens.

**Fix:** Wire version 4 and rule format 4. A field names its first version, a link downgrades to the version that ALPN selected, and the editor and
`seawall upgrade` compare a set with the lowest format among the nodes.

**Tests:** `MessagesTest.FormatVersionThreeIsUnchanged`, whose hash comes from that commit's encoder; `CustomersAndTokensWaitForTheEndOfAnUpgrade`;
and the fixture `commit-f719d86`.

**Cost:** While the cluster is mixed, rule sets travel whole instead of as differences.
