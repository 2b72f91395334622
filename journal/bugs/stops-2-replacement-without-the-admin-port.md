# `cluster replace` stopped a node that the cluster needed

**Found by:** a model tester, checking the fix that made one function decide every stop.

**Symptom:** The command could not reach the admin port of the only live filter, or of one of two live voters. It changed the roster, and forwarding or the quorum ended.

**Cause:** Only the command's drain checked a replacement, and it skips the drain of a node that does not answer.

**Fix:** The primary checks a changed roster entry of a running node as that node's stop, as it does a removal. A first version also refused a node that
published its own new address, and failed `test_a_site_restarts_with_two_new_voter_addresses_in_its_cluster_file` once.

**Test:** `RemovalTest.VoterThatTheQuorumNeedsKeepsItsAddress`.
