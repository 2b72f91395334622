# Sessions with a timeout under 3 s expired late after a crash

**Found by:** a model tester (answers-26); the README listed it as a known issue.

**Symptom:** With a timeout of 2 s, a session outlived a filter's crash by about 7 s. P5 allows 6 s.

**Cause:** The ticks stood still for 3 s until the member was lost, and the hold then took 1.1 timeouts and 1.9 s. That sum exceeds
twice the timeout plus 2 s for timeouts under 3.2 s.

**Fix:** A silent member is lost after 3/4 of the shortest timeout, if that is under 3 s. The hold is unchanged, and is safe
whenever it starts. Such a site loses a paused node sooner, which then has to join again.

**Test:** `HoldTest.ShortTimeoutExpiresOnTimeAfterACrash` in `tests/unit/replication/hold_test.cpp`.
