# first-1: the push or rollback that would replace an unstorable set was refused

**Found by:** a model tester (first), in the fix of [witness-4](witness-4-unstored-rules-after-a-recovery.md).

**Symptom:** The voters' disks had room only for a small set. A large push got 503, and a filter restarted and ran it. A small push and
`rules rollback 1` then failed with "filters run version 2", unless `--confirm` skipped the hazard check.

**Cause:** The hazard check waited like a read, for the activation of the set that the change was meant to replace.

**Fix:** It waits only for the active set, and compares the change with that. Reads, dry runs and a rollback without a
version still get 503. Their error now points to `seawall status` too, because stopped nodes also keep a set pending.

**Cost:** The check does not see the pending set, as for any change that arrives before an activation.

**Test:** `test_tracker_does_not_deny_a_block_that_a_filter_runs`.
