# A large import makes every later session of a tenant depend on a sample

**Found by:** a model tester, at f700e313. A regression of c6a83bfb.

**Promise:** docs/tenants.md: a session that starts after the reply to an assignment appears at once.

**Symptom:** After a restore, a server with 500 sessions gets a tenant, and 600,500 sessions are imported. That makes 33 rule versions, and `former_flows = "/w=="`.
40 players then join. After a rolling restart of the filters, the tenant sees none of their idle sessions (2 of 2 runs).
It sees all 40 after an import of 100,500 sessions, and with 503db637.

**Cause:** Each request of 16,384 sessions adds a `LaterAssignment`. At the 33rd, `record_imported_flows` in `rules/changes/customer_changes.cpp` sets the flow filter that contains every flow.

**Fix:** The edit carries the flows' hashes. The primary adds them to the server's last import filter while at most a quarter of its bits are set, and otherwise starts one of at least twice the size.
So the number of filters no longer depends on the number of batches. Only added ports count towards the limit of 32 records.

**Rejected:** Without a limit and without merging, each sample would test up to 1,500 filters, and their false positives would add up. Sorting the file by server would let one full server refuse a whole batch, which ends the import.

**Tests:** `ImportInManyBatchesHidesOnlyItsFlows`, `ImportBeyondTheSizeLimitHidesAllFlows`.

**Cost:** About 4 to 8 bytes per recorded flow instead of 2. Each batch with such a flow still makes a rule version, now also after the 33rd. Beyond 32 MiB of import filters at a site, a server that needs another one gets the filter of all flows.
