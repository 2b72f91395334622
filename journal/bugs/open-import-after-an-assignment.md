# Open: an import after an assignment shows the previous tenant's players

**Found by** a model tester. After a restore, an assignment and then `sessions import`, the new tenant lists 5 of 5 sessions of the previous one. With the import first, it lists none.

**Cause.** The sessions were not in the table at the scan, and an import gives them new values. The test of the assignment time does not hide them after an import that follows the reply.

**Tests.** `test_an_import_after_an_assignment_reveals_no_player_of_the_previous_tenant` is marked as expected to fail.
