# procedures-9: the first rule rollback after an upgrade undoes an earlier server edit

**Found by:** a model tester (procedures). bee88f8 has it too. Release 0.1.0 undoes the newest change, as its manual says.

**Symptom:** Under 0.1.0 the operator pushes a rule and adds three servers. After the upgrade three more are added, and `seawall rules rollback`
is to undo the push. It exits with 0, removes the third server and leaves the pushed rule active. Its output names the removed server.
If the last edit under 0.1.0 was a removal, that server is listed again. The same steps on one build remove the rule and keep all six servers.
The manual states this exception under "Upgrades and downgrades", but the changelog says that `rollback` undoes the last push, not a server edit.

**Cause:** Release 0.1.0 does not record which changes were pushes. Since [edits-1](edits-1-unknown-origins.md), its last change counts as one:
`find_previous_policy` selects the version before it, and `is_rollback_to_predecessor` exempts that rollback from the checks for unrecorded edits,
however many edits have followed.

**Fix:** A rollback needs a version if the log has no policy record and another change has followed `policy_version`. Without a later change
it still undoes the newest one, as the manual of 0.1.0 promises.

**Test:** `test_the_first_rollback_keeps_the_last_server_that_the_release_added`.
