# A push restored a server whose removal under 0.1.0 was older than the history

**Found by:** a model tester, as a lead.

**Symptom:** After the upgrade, the usual file listed a removed server again without confirmation.

**Cause:** A server that no set of the node's history had counted as new, although the history holds only the last sets.

**Fix:** If the history does not reach back to version 1, each server that such a push adds may be a removed one.

**Cost:** On such a site, the first push after the upgrade needs `--confirm` to add a server.

**Test:** `test_a_removal_before_the_history_is_undone_only_with_confirmation`.
