# `up` never restarted a node that was replaced while paused

**Found by:** a model tester (operator-11).

**Symptom:** The old process stayed "removed from the cluster", and no new one started.

**Cause:** `up` compared only the names in cluster.toml.

**Fix:** It also sends SIGTERM to a process whose peer address has changed.

**Test:** `test_up_restarts_a_node_that_was_replaced_while_paused`.

**Cost:** An edit of `peer_address` by hand restarts the node under `up`.
