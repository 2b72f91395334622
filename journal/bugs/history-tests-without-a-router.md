# Five tests of the history expected expiry while a tracker was stopped

**Found by:** the full test run, after a stopped tracker began to hold expiry wherever no router has BFD with the trackers.

**Cause:** Their loopback cluster had no BFD router, which looks like a static mirror. They stop a tracker and wait for a session to expire.

**Fix:** They connect a router with BFD. Their assertions are unchanged.

**Tests:** `test_a_returning_tracker_adds_no_second_timeout`, `test_tuple_query_does_not_end_the_limit_of_a_live_session` and `test_period_omits_a_session_that_ended_while_a_tracker_was_down`.
