# Running filters activate a pending rule set without a quorum

**Found by:** a model tester, with 3 trackers and 2 filters behind BIRD.

**Promise:** Without two voters that have loaded the table, the rules are frozen.

**Trigger:** Every disk but that of tracker-1 is full, so the push of version 2 exits with 1, and version 1 stays active. All trackers are killed, and only tracker-1 starts again.

**Symptom:** Both filters activate version 2, whose `block` rule drops all 10 sessions. Tracker-1 runs version 1. This happened in 2 of 2 runs. The filters kept version 1
without the start of tracker-1, and with 503db637.

**Cause:** Since [this fix](stored-rules-during-a-recovery.md), `RuleRunner::find_newest_running_rules` takes the set on a restarted node's disk while no primary exists. No reachable
node can tell whether that set was active, and limit 2 requires it if it was.

**Fix:** That change is reverted, because it cut players with a set whose push had failed. The case passes. No test of the suite covers it.
