# editors-1: a large import exceeded the limit of JSON values

**Found by:** a model tester.

**Symptom:** An import of 45,000 servers with 8 bare ports failed with "more than 2000000 values".

**Cause:** `keep_profile` and `keep_timeout` each repeated every service.

**Fix:** `true` stands for all services of the server. Only a server that also has fully stated services still needs the lists.

**Test:** `Inventory.RequestStatesOnceThatAllPortsKeepTheirSettings`.

**Cost:** Two values per server.
