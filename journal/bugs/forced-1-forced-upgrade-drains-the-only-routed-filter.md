# forced-1: a forced upgrade drains the only filter that the router uses (open)

**Found by:** a model tester (forced), in the fix of [prefixes-1](prefixes-1-refused-stop-blocks-a-forced-upgrade.md).

**Symptom:** One of 3 voters and one of 3 filters are dead, so `seawall upgrade --skip` asks for `--force`, because "new sessions would wait". Another filter is `ready`
but has no BFD with the router. The upgrade drains the remaining filter, and the router has none for 1.1 s, until it has restarted (2 of 2 runs). With BFD at both,
the router always has one. This is a regression of cb35fd6: 10a0999 refuses the drain and names the router links. Release 0.1.0 has the same outage.

**Cause:** `is_needed_for_inserts` forces the drain to bypass `check_stop`. A forced drain also bypasses the router condition of `check_drain`.

**Not fixed:** No fix has been tried. For a node that only the insert quorum needs, the upgrade could request an unforced drain before the forced one.

**Test:** `test_force_beside_dead_nodes_does_not_drain_the_last_filter_of_a_router` is expected to fail.

**Why the change stays:** Without cb35fd6, no upgrade can finish beside those dead nodes. This bug also needs a filter without BFD.
