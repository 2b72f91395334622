# `tunnels restore` left traffic diverted after an edit

**Found by:** a model tester (clients and connectors).

**Symptom:** After an edit of `rule_priority` or `routing_table` on a diverted router, `restore` exited with 0 and the old policy
rule stayed. `divert` kept it too, so a removed prefix was still diverted.

**Cause:** `delete_diversion_rules` matched only the current values.

**Fix:** The script marks its rules with protocol 94. `restore` deletes every marked rule, and `divert` those of its uplink that have
other values. Deleting every rule of the old table was rejected: a collision with the operator's own rules is a reason for such an edit.

**Cost:** Rules of release 0.1.0 have no mark, and are found only by the current values until one `divert` has replaced them. The
old table keeps its routes, which no rule of the script uses.

**Test:** `test_restore_ends_a_diversion_from_before_an_edit` and `test_divert_replaces_the_rules_from_before_an_edit` in
`tests/interop/test_router_script.py`.
