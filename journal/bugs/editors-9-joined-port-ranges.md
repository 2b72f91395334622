# editors-9: imports of hundreds of ports or ranges per server

**Found by:** a model tester.

**Symptom:** A second import of 600 adjacent ranges lost their profiles. 600 consecutive ports were refused in one cell, but accepted in 600 rows.

**Cause:** `find_listed_service` matched only a single port within a listed range, and `read_server` validated a row before its ports were joined.

**Fix:** A service keeps the settings of the narrowest listed one that contains it. One function joins and validates a row and a merged server.

**Test:** `Inventory.SecondImportKeepsTheProfileOfJoinedRanges` and `JoinsTheConsecutivePortsOfOneCell`.

**Cost:** None.
