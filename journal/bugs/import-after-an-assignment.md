# An import after an assignment showed the previous tenant's players

**Found by** a model tester. After a restore, an assignment and then `sessions import`, the new tenant lists 5 of 5 sessions of the previous one. With the import first, it lists none.

**Cause.** The sessions were not in the table at the scan, and an import gives them new values. The test of the assignment time does not hide them after an import that follows the reply.

**Fix.** At a site with tenants, an export records its time. Before an import establishes sessions on a port that was assigned since then, it records them in the rule set
(`Customer::later_assignments`), like those that the assignment's scan found. A file without the time, such as a handwritten one, was trusted until [a later fix](import-by-command-of-f719d86-reveals-earlier-players.md).

**Rejected.** Hiding every imported session would hide each tenant's own idle players after every restore.

**Tests.** `test_an_import_after_an_assignment_reveals_no_player_of_the_previous_tenant`, which was marked as expected to fail, and `test_an_added_port_and_a_restore_hide_no_own_player`.

**Cost.** One rule set version for each batch of 16,384 sessions that has such a session. The limit of 32 records was [a bug](large-import-hides-new-players-from-a-tenant.md).
An assignment that commits while a batch is being established is still covered only by the test of the session's value.
