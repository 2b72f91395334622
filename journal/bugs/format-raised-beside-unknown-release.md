# A token was accepted while a node's release was unknown

**Found by** a model tester (tenants-2 and tenants-3).

**How it showed.** A voter of f719d86 was dead during an upgrade, and a token was created. The voter returned, could not read the rule set, became the primary and stayed it: no join,
rule change or revocation succeeded. Without any fault, a tenant that was set while a rollback restarted its first node gave the same state.

**Cause.** The format guard took a node that the primary had never heard for a new one, and a stopping node for one that keeps its release. Nothing removed a primary that could not read the rules.

**Fix.**

- `PeerTable::list_nodes_of_unknown_release` names the nodes that were never heard, or that stop on request. While there is one, no change raises the set to the newest format (409).
- The guard applies only to a *rise* of the format. A node that cannot read the present set loses nothing by the next, so it delays no revocation or push.
- `seawall upgrade` checks the rules again after each drain, from which on the guard holds.
- A voter that runs the active set starts an election, without a pre-vote, if the primary's wire version is below that set's format. The old release needs no change for that, and it also works against two old voters.

**Rejected.** Counting unknown nodes as old in `find_lowest_wire_version` would have turned off the trackers' barrier (`Lease::is_cluster_mixed`) for every dead node. Replicating each node's release
needs a log record that f719d86 cannot read, and a recorded release says nothing about a stopped node. Treating an unknown node as 6a3d1eb would let a stopped filter delay the first
`exempt` or per-source rule during an attack; such a node returns `degraded` and cannot stay the primary.

**Tests.** `RuleBatchTest.NodeThat*` and `MixedReleases.VoterThatCannotLoadTheActiveRulesDoesNotStayPrimary`.

**Cost.** A cluster's first tenant, token or other setting of format 4 waits until a stopped node runs or is removed. The same holds for a crashed one once the primary has restarted.
