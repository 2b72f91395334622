# replicas-2: granted stops break the insert or the activation quorum (open)

**Found by:** a model tester (replicas).

**Symptom:** With 3 voters and 3 filters, SIGTERM stopped two filters and a voter. No join got a session until one returned. With 2 filters, stopping one and a voter
froze the rules. Established sessions lost nothing.

**Cause:** `check_drain` asks for two ready voters and one filter, not for the [quorums](../../docs/protocol.md#quorums) of the remaining nodes.

**Not fixed:** Refusing those stops was examined and not built. The independent check's `drain_until_refused` requires that a voter and all filters but one can be drained
together. A site with 2 filters and a dead one could also no longer restart or upgrade a voter without force.

**Test:** `KnownIssueTest.GrantedDrainsKeepTheInsertQuorum`, expected to fail.
