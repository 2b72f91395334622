# `cluster add` on a degraded site ends the quorum (open)

**Found by:** a model tester, in 4 of 4 runs.

**Symptom:** The command exits with 0, and joins or rule changes stop. The tester did not start the new node, which should end that.

**Cause** (read): `put_in_roster` does not check the quorum of the larger roster. No fix was tried.

**Test:** `test_a_filter_is_not_added_if_that_ends_rule_changes`, expected to fail.
