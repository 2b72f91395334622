# A raised timeout empties the session list of a recently assigned tenant (open)

**Found by:** a model tester (operator4-1).

**Symptom:** After a push raised the TCP timeout from 15 minutes to 1 hour, a tenant that was assigned seconds earlier listed 0 of its 20 active players for the 30 s
of the run, and the operator listed 20 (2 of 2 runs). After another push, both listed 20.

**Cause:** `make_activity_test` in `tenant_sessions.cpp` compares a session's `active_until` with a stamp that it computes from the assignment's time and the current timeouts.
The session was stamped under the shorter ones, so it appears to precede the assignment until its next refresh.

**State:** Open. Filtering is not affected.

**Test:** `test_a_raised_timeout_hides_no_own_player` is expected to fail.
