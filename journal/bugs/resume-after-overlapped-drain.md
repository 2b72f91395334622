# `upgrade --resume` refused the node that the upgrade had drained

**Found by:** a model tester (upgrades). No release had it.

**Symptom:** After SIGKILL of `seawall upgrade`, `--resume` failed with "filter-2 is down (draining)". No packet was lost.

**Cause:** Since [the drain overlaps the settle time](../restart-waits.md), two steps can be started. The watched one came first, and needs all other nodes ready.

**Fix:** A started step whose node is draining comes first.

**Test:** `test_resume_takes_the_node_that_a_killed_upgrade_left_drained_first`.

**Cost:** None. The watched node is restarted once more, as before.
