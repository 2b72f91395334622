# Unforced commands stopped a node that the site needed

**Found by:** a model tester.

**Symptom:** Both bypassed filters accepted a drain, and no player passed. With a voter and a filter dead, `cluster replace` and `remove` ended the quorum.

**Cause:** A filter without a table skipped every check, although a bypass puts it into use. The two commands asked only for a drain, and then forced the stop.

**Fix:** Each request names its purpose: to keep running, to stop or to be removed. `check_stop` decides all three, a removal with the smaller roster. The primary also checks
the removal of a drained node, and `POST /v1/stop` asks for a stop. A filter declares its bypass, and without a primary only another bypassed filter replaces it.

**Test:** `BypassedFilterWithoutATableNeedsAGrant`, `RemovalNeedsTheQuorumOfTheRosterWithoutTheNode`, `DrainedFilterThatTheQuorumNeedsIsNotRemoved`,
`test_a_filter_that_the_quorum_needs_is_neither_replaced_nor_removed`, `test_the_last_bypassed_filter_without_a_table_refuses_a_drain`.

**Cost:** Two optional message fields. A primary of an earlier release checks a removal as a stop, which is stricter.
