# routing-8: a voter with old rules ended a confirmed announcement

**Found by:** a model tester (routing).

**Symptom:** A voter that had lost only replication ended a blackhole, because its rules lacked `blackhole = true`.

**Cause:** Every voter checked announcements against whatever rules and sessions it had.

**Fix:** An announcement records the version of the rules that permitted it, and older rules end nothing. Only the collector and ready voters check at all, and commands go to a ready voter first.

**Test:** `PlannerTest.OlderRulesEndNoAnnouncementButSessionsStillDo`.
