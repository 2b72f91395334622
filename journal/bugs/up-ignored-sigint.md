# A node that `up` has just started misses the stop of the cluster

**Found by:** a model developer (operator), when the teardown of two system tests failed in a background job.

**Symptom:** `seawall up` runs as a background job of a script, and is stopped just after it has restarted a node. That node keeps running, so `up` kills it
after 15 s and exits with 1.

**Cause:** Such a job ignores SIGINT, and its children inherit that. The kernel thus discards the signal until the node has blocked it for `sigtimedwait`.

**Fix:** `up` restores the default action in each child. The fix has no cost.

**Test:** `test_up_stops_a_starting_node_although_it_inherited_an_ignored_sigint`.
