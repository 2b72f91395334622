# replicas-2: granted stops break the insert quorum (fixed) or the activation quorum (open)

**Found by:** a model tester (replicas).

**Symptom:** With 3 voters and 3 filters, SIGTERM stopped two filters and a voter. No join got a session until one returned. With 2 filters, stopping one and a voter
froze the rules. Established sessions lost nothing.

**Cause:** `check_drain` asks for two ready voters and one filter, not for the [quorums](../../docs/protocol.md#quorums) of the remaining nodes.

**Fix:** A request now says whether the process will exit, and so does the node's summary once the stop is granted. `check_stop` refuses a stop
unless the current nodes that are not stopping form an insert quorum, or the reachable ones already lack one. The node keeps serving, and stops when
another has returned. Drains are granted as before, because a drained node still counts. A primary of release 0.1.0 does not check this, and no primary checks
the stop of a node of that release.

**Not fixed:** A stop that only freezes the rules is still granted. Otherwise a site with 2 filters and a dead one could not restart or upgrade a voter without force.

**Messages:** The stop logged nothing, the runbook of `SeawallQuorumLost` blamed the voters, and a rule change named no node. After a crash of the primary, it
said that no primary had answered, although a new one ran. The primary's approval now says which quorum the remaining nodes lack, and the node logs that at its stop. A forced stop, or one under a
primary of release 0.1.0, has no such warning. A rule change names the silent nodes: at a voter all of them, elsewhere only the voters. `has_quorum` still
covers only sessions. Drained nodes that keep running count for both quorums.

**Test:** `StopQuorumTest`, whose `GrantedStopsKeepTheActivationQuorum` is expected to fail. `QuorumMessage.*` and
`test_a_stop_that_can_freeze_the_rules_logs_the_remedy` check the messages.
The independent check's `stop_all_nodes` required the bug: that all but one filter and two voters exit. It now lets half of the filters remain.
