# volumes-3: a retry with an edited restart command succeeds although a node kept its build

**Found by:** a model tester (disks).

**Symptom:** An upgrade fails with "filter-2 still runs build X". The operator edits the restart command and starts a new upgrade, in which the install fails
there again. It exits with 0, and the nodes run two builds. With the identical command it exits with 1.

**Cause:** Only a plan with an equal restart command inherits `initial_build` (`inherit_previous_builds`). Any other plan that changes no node's build counts
as a plain restart.

**Fix:** The final check also fails if a step changed no build, and nodes with an equal `previous_build` now differ. Every plan that replaces an
unfinished one inherits that field. The error names the unfinished upgrade and the builds, and does not blame the restart command
([gaps-3](gaps-3-unchanged-builds-in-an-upgrade.md)).

**Cost:** A restart command names no build, so such a retry and a plain restart have the same effect on every node. A plain restart after an
unfinished upgrade therefore restarts every node, and then exits with 1 too while the builds differ.

**Tests:** `test_retry_with_an_edited_restart_command_fails_if_a_node_keeps_its_build`.
`test_restart_after_an_unfinished_upgrade_succeeds_only_once_the_builds_are_equal` replaces `test_restart_without_a_new_build_succeeds_after_an_unfinished_upgrade`,
which required exit code 0 for two builds. The manual says that 0 means that no node has kept a build that another has left.
