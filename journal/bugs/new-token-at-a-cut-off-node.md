# A cut-off node answered a new token with 401

**Found by:** a model tester (the check `p8-token-works`).

**Symptom:** A token that was created during the cut got 401 instead of 503, so a client could discard it.

**Cause:** An unknown token was refused before the node checked that it was current.

**Fix:** A node that is not `ready` makes that check for an unknown token too. Only one such request waits at a time, and the others get 503 at once, so clients without a token cannot occupy
the replication thread or the request slots.

**Test:** `test_a_node_that_is_cut_off_does_not_call_an_unknown_token_wrong`.

**Cost:** At such a node a wrong token can wait 2 s.
