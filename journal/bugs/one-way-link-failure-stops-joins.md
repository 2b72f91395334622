# A link that fails only outward from the primary's site stops the other site's joins (open)

**Found by:** a model tester; it is the rest of [core-9](failed-link-stopped-a-sites-joins.md).

**Symptom:** With three sites, messages from the primary's site to a second one are lost, and the reverse direction works. On the simulated clock, no join at the second site
became a session in the 10 s of the fault.

**Cause (not confirmed):** The primary hands over only if it misses a voter, and it still hears this one.

**Fix:** none.

**Test:** `SiteThatReceivesNothingFromThePrimarysSiteKeepsItsJoins` in `tests/unit/replication/known_issues_test.cpp` is expected to fail.
