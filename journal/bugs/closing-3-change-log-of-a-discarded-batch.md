# closing-3: a rule version gets the change log of a discarded batch

**Found by:** a model tester (closing), in the [record check of de4737b](../record-check-de4737b.md). The code is from a271927; release 0.1.0 has no change log.

**Symptom:** During a failover, two clients request the same change, and the first disconnects. The second gets 200, but the history names the first.
Other changes of that batch can be listed under other versions than their replies gave. The rules are right, but the confirmed `request_id` is not recorded,
so a repetition applies again and overwrites a later change.

A directed case isolated the primary, paused another voter for 0.5 s, and sent one mode change from many clients. It showed both effects in 17 of 24 trials,
and in none of 24 without the disconnections.

**Cause:** Until its view is witnessed, `Primary::advance_log` drops each `StoreRules` record, but `RuleEditQueue::finish_batch` has already offered that set.
`RuleSetId` does not cover the change log, so a later batch with equal content and version has the same id, and `RuleLibrary::offer` keeps the first set.

**Fix:** The primary calls `start_edits` only in a witnessed view. The directed case then passed all 24 trials.

**Cost:** After a failover with a voter and half of the filters down, invalid, redundant and repeated edits get 503 after 25 s too.

**Other triggers:** The [check of cb35fd6](../record-check-cb35fd6.md) saw the symptom after a partition,
and did not determine whether that view was unwitnessed. [batches-1](batches-1-former-primary-keeps-its-change-log.md) explains and fixes that case.

**Test:** `EditOrder.PrimaryOfAnUnwitnessedViewDiscardsNoBatch`.
