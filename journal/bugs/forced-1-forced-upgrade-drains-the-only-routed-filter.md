# forced-1: a forced upgrade drains the only filter that the router uses

**Found by:** a model tester (forced), in the fix of [prefixes-1](prefixes-1-refused-stop-blocks-a-forced-upgrade.md).

**Symptom:** One of 3 voters and one of 3 filters are dead, so `seawall upgrade --skip` asks for `--force`, because "new sessions would wait". Another filter is `ready`
but has no BFD with the router. The upgrade drains the remaining filter, and the router has none for 1.1 s, until it has restarted (2 of 2 runs). With BFD at both,
the router always has one. This is a regression of cb35fd6: 10a0999 refuses the drain and names the router links. Release 0.1.0 has the same outage.

**Cause:** `is_needed_for_inserts` forces the drain to bypass `check_stop`. A forced drain also bypasses the router condition of `check_drain`.

**Fix:** A drain names the checks that it skips (`DrainOverride`). For such a node the upgrade sends `ignore_insert_quorum`, and the node's stop is then checked like
a drain. Nodes of release 0.1.0 ignore the option, and need none. An unforced drain before the forced one was rejected: a filter whose drain is forced does not
return if its replacement fails while the restart command runs.

**Cost:** None. Unreleased builds from f957093 up to this fix ignore the option, so beside such dead nodes they need `seawall drain --force`.

**Test:** `test_force_beside_dead_nodes_does_not_drain_the_last_filter_of_a_router` and
`test_a_filter_of_the_insert_quorum_returns_if_its_replacement_fails_before_its_restart`.
