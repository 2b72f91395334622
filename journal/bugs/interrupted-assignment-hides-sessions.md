# An interrupted assignment hides sessions from its tenant, and a sync does not repair it (open)

**Found by:** a model tester (checkt-2). It is a regression of 3bc6c678.

**Symptom:** `sync pterodactyl` was terminated while its assignment waited for a paused filter. The assignment became active with a pending scan, and a repeated sync exited with 0
and left it pending (6 of 6 assignments; 0 of 6 at 7d647803). The operator listed a session that was imported afterwards, and the tenant did not.

**Cause:** The disconnection makes `RuleChanger::send_to_primary` throw before `complete_assignment`. Only a request that names the server again runs the scan,
and the sync sends only the servers that differ from the panel's. A failed scan leaves the same state.

**State:** Open. The tenant sees only sampled sessions until `POST /v1/servers` repeats the server. Filtering is not affected.

**Tests:** `test_a_disconnection_during_an_assignment_hides_no_later_session` and `test_a_repeated_sync_records_the_scan_that_an_assignment_lacks` are expected to fail.
The first is not strict, because the reply can precede the disconnection.
