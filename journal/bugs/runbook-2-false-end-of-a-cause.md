# runbook-2: the history of a period ends a block that still applies

**Found by:** a model tester (procedures).

**Symptom:** A `block` rule covered a client throughout. `sessions history` for a period between two edits of other servers showed it from the first
edit until the second (2 of 2 runs). Without the period, or before the second edit, it showed the block until `now`.

**Cause:** `find_causes` skips the rule sets outside the period, so the bounds of the remaining sets become those of the cause. By the code,
limits and modes have the same error. Release 0.1.0 lists no causes.

**Fix:** A tracker reads every stored set, joins the touching periods of each cause, and only then selects by the query's period. The join sorts
them first. It had assumed an ascending order, so a cause of two nested sessions began with the later one.

**Cost:** A query for a client and a period compiles up to 64 sets, as one without a period does. It sends progress lines meanwhile.

**Tests:** `test_a_later_edit_does_not_end_a_block_in_the_history_of_a_period`, `ReportsTheSameBoundsOfACauseForEveryPeriod` and
`CauseStartsWithTheFirstSessionAlthoughAnotherEndedEarlier`.
