# `upgrade --resume` reported an upgrade that never began

**Found by:** a model tester (operator-3).

**Symptom:** After a refused upgrade, `--resume --skip` printed "The upgrade is complete" and changed no node.

**Cause:** A refused upgrade saves no plan, so the earlier, complete one was resumed.

**Fix:** `--resume` fails if the saved plan has passed its final check and no node has to restart for it. The manual says to repeat a refused command.

**Test:** `test_skipped_and_added_nodes_get_the_new_build`.

**Cost:** A repeated `--resume` exits with 1.
