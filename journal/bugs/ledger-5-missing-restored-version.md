# ledger-5: A rollback answered without `restored_version`

**Found by:** a model tester (record of requests).

**Symptom:** Under faults, a rollback that its client had sent once got 200 without that field.

**Cause:** The node erased the field for a repeated request, and it repeats requests itself after a failover.

**Fix:** The primary returns the version from the summary in the request's record. Its result has one more field; release
0.1.0 neither sends nor receives such results.

**Test:** `test_a_retried_rollback_needs_no_history`.
