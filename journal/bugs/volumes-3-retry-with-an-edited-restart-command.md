# volumes-3: a retry with an edited restart command succeeds although a node kept its build (open)

**Found by:** a model tester (disks).

**Symptom:** An upgrade fails with "filter-2 still runs build X". The operator edits the restart command and starts a new upgrade, in which the install fails
there again. It exits with 0, and the nodes run two builds. With the identical command it exits with 1.

**Cause:** Only a plan with an equal restart command inherits `initial_build` (`inherit_previous_builds`). Any other plan that changes no node's build counts
as a plain restart.

**Why it is open:** A restart command names no build, so such a retry and a plain restart have the same effect on every node. Inheriting `initial_build` in
both cases is the earlier behavior, in which every plain restart after an unfinished upgrade failed ([gaps-3](gaps-3-unchanged-builds-in-an-upgrade.md)). A fix
needs the operator to state the target build.

**Test:** `test_retry_with_an_edited_restart_command_fails_if_a_node_keeps_its_build`, marked as expected to fail.
