# manual-4: After the loss of every rule file, a dead filter blocked the push

**Found by:** a model tester (manual).

**Symptom:** All nodes restarted without rule files, and one filter stayed dead. After `seawall cluster recover`, each push
failed with "this node runs no rule set yet", and the filters stayed `down` until the dead one was removed.

**Cause:** The node that received the push required every node to be reachable, even one that the recovery had given up.

**Fix:** The primary decides; see [manual-1](manual-1-push-during-a-restore.md). It waits for the nodes that its recovery
awaits, and for an unreachable node whose last summary has a set. The error names that node.

**Cost:** The push replaces a set that only a node given up by `cluster recover` holds, as that command documents.

**Tests:** `test_a_push_repairs_a_site_without_rules_and_one_filter` and
`FirstPush.SucceedsOnceARecoveryHasGivenUpTheLastHolder`.
