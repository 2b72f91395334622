# replicas-2: granted stops break the insert or the activation quorum (open)

**Found by:** a model tester (replicas).

**Symptom:** With 3 voters and 3 filters, SIGTERM stopped two filters and a voter. No join got a session until one returned. With 2 filters, stopping one and a voter
froze the rules. Established sessions lost nothing.

**Cause:** `check_drain` asks for two ready voters and one filter, not for the [quorums](../../docs/protocol.md#quorums) of the remaining nodes.

**Not fixed:** Refusing those stops was examined and not built. The independent check's `drain_until_refused` requires that a voter and all filters but one can be drained
together. A site with 2 filters and a dead one could also no longer restart or upgrade a voter without force.

**Messages:** The stop logged nothing, the runbook of `SeawallQuorumLost` blamed the voters, and a rule change named no node. After a crash of the primary, it
said that no primary had answered, although a new one ran. The primary's approval now says which quorum the remaining nodes lack, and the node logs that at its stop. A forced stop, or one under a
primary of release 0.1.0, has no such warning. A rule change names the silent nodes: at a voter all of them, elsewhere only the voters. `has_quorum` still
covers only sessions. Drained nodes that keep running count for both quorums.

**Test:** `KnownIssueTest.GrantedDrainsKeepTheInsertQuorum`, expected to fail. `QuorumMessage.*` and
`test_a_stop_that_can_freeze_the_rules_logs_the_remedy` check the messages.
