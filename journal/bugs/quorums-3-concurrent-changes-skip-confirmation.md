# quorums-3: two concurrent changes escape the need for confirmation

**Found by:** a model tester (quorums).

**Symptom:** Two listed servers have 200 sessions, and their prefix has `udp/*`. A push closes the prefix's ports while `remove-server` removes both servers.
In either serial order the second command is refused, because it closes the ports of all sessions (10 of 10 rounds). Started together, both
succeed without `--confirm` (10 of 20 rounds). No fault is needed.

**Cause:** `RuleChanger::refuse_hazards` counts the affected sessions against the active set, and the primary then applies the change to a newer one. The check
dates from a271927. Release 0.1.0 has none.

**Fix:** The request names the checked version, and a hash of the servers on which its effect depends. The primary returns it for another
check if a push or rollback came first, or an edit of several servers that changed the hash. It does the same if the request had no effect
on the checked set and has one now. Edits of one server, whose sessions are never counted, outdate no check. A push that replaces a set which cannot be
activated is still checked against the active one ([first-1](first-1-change-cannot-replace-a-pending-set.md)).

**Cost:** The request has a new field. A push of limits, profiles, prefixes, modes or allow rules depends on the servers that they
apply to ([hazards-1](hazards-1-edits-starve-a-push.md)). If edits
of several servers overtake each of its checks for 20 s, it gets 503 unless it has `--confirm`. Beside 100 such edits per second and
with an empty table, it took 0.24 s (median) and at most 1.9 s.

**Test:** `test_concurrent_changes_that_close_all_ports_need_confirmation` and `OnlyAChangeOfItsDependenciesOutdatesASessionCheck`.
