# adapters-4: a block for every server lapses when a manual diversion ends (open)

**Found by:** a model tester, on commit 503db637.

**Symptom:** An on-demand address was diverted by `seawall divert --for 6s` when a player of it was blocked for an hour. After the end of that diversion, the
data of the blocked session reached the server for 143 s.

**Cause:** `Planner::divert_blocked_sessions` accepts any active diversion, and `renew_announcement` skips a manual one. `check_blocks` scans again only after
half of `diversion_hold` (read, not confirmed).

**Fix:** None yet. The end of any diversion or suspension could start a scan, or a block could take a manual diversion over, as an attack does.

**Test:** None in the suite. It showed in 4 of 4 runs behind BIRD. Without `seawall divert`, no data arrives.
