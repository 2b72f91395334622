# hazards-2: an import that changes one server and a concurrent push escape confirmation

**Found by:** a model tester (hazards), in the fix of [quorums-3](quorums-3-concurrent-changes-skip-confirmation.md).

**Symptom:** `rules import --remove-others` removes one server that has 100 sessions, while a push closes the ports of its prefix. In either serial
order, the second command is refused (10 of 10 rounds). At the same time, both succeeded without `--confirm` in 3 of 30 rounds. It is a remainder of
quorums-3 and no regression. Release 0.1.0 checks no sessions.

**Cause:** `needs_session_check` counts the servers of the request, so the import is checked. `RuleEditor::require_current_check` recognizes a checked
edit by the prefix "servers: " of its summary, which `summarize_plan` wrote only if more than one server changed.

**Fix:** The summary of every edit that needs a check has that prefix.

**Cost:** `rules history` shows such an import as "servers: removed server ADDRESS". It can outdate the check of a push that depends on that server
([hazards-1](hazards-1-edits-starve-a-push.md)).

**Test:** `SessionCheckTest.ImportThatRemovesOneServerOutdatesAPushThatClosesItsPrefix`.
