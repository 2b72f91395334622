# `cluster add` on a degraded site ended the quorum

**Found by:** a model tester, in 4 of 4 runs.

**Symptom:** The command exited with 0, and joins or rule changes stopped until the new node ran.

**Cause:** `put_in_roster` did not check the quorums of the larger roster.

**Fix:** `check_addition` refuses if the running nodes, counted as for a stop, form an insert or activation quorum now and would not afterwards.

**Test:** `test_a_filter_is_not_added_if_that_ends_rule_changes`, `AdditionNeedsTheActivationQuorumOfTheLargerRoster` and `AdditionNeedsTheInsertQuorumOfTheLargerRoster`.

**Cost:** On such a site the dead nodes must be replaced or removed first.
