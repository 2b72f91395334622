# The probation of a whole site delayed expiry

**Found by:** the simulator, seeds 3604386 and 8100337 with sites.

**Symptom:** A site failed twice while the table was nearly full. Sessions then outlasted twice their timeout plus 2 s.

**Cause:** All its nodes were on probation, and their waits ended up to 300 ms apart. The first filter to join announced the site while the others were still missing,
which restarted the hold 5 s after the last fault.

**Fix:** Once a site that had no filter among the members gets one, the probation of its other nodes ends. They join before the primary hears of the announcement.
A site in a crash loop still waits for the shortest probation of its filters.

**Test:** `SessionExpiresWithinItsBoundAfterAProbationOfASite` and `…OfAllFiltersOfASite`, which were expected to fail.

**Cost:** A node in a crash loop joins early once if all filters of its site have been lost.
