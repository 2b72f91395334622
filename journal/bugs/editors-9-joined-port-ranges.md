# editors-9: imports of hundreds of ports or ranges per server (open)

**Found by:** a model tester.

**Symptom:** A second import of 600 adjacent ranges loses their profiles. 600 consecutive ports are refused in one cell, but accepted in 600 rows.

**Cause:** `find_listed_service` matches only a single port within a listed range, and `read_server` validates a row before its ports are joined.

**Fix:** None yet.

**Test:** `Inventory.SecondImportKeepsTheProfileOfJoinedRanges` and `JoinsTheConsecutivePortsOfOneCell`, both expected to fail.
