# A large import makes every later session of a tenant depend on a sample

**Found by:** a model tester, at f700e313. A regression of c6a83bfb.

**Promise:** docs/tenants.md: a session that starts after the reply to an assignment appears at once.

**Symptom:** After a restore, a server with 500 sessions gets a tenant, and 600,500 sessions are imported. That makes 33 rule versions, and `former_flows = "/w=="`.
40 players then join. After a rolling restart of the filters, the tenant sees none of their idle sessions (2 of 2 runs).
It sees all 40 after an import of 100,500 sessions, and with 503db637.

**Cause:** Each request of 16,384 sessions adds a `LaterAssignment`. At the 33rd, `record_imported_flows` in `rules/changes/customer_changes.cpp` sets the flow filter that contains every flow.

**Status:** Open when recorded.
