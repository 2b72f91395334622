# Open: an import after an assignment shows the previous tenant's players

**Found by** a model tester. After a restore, an assignment and then `sessions import`, the new tenant lists 5 of 5 sessions of the previous one. With the import first, it lists none.

**Cause.** The sessions were not in the table at the scan, and an import gives them new values. The test of the assignment time hides them if the import follows within the same second; an import 2 s later still shows them.
