# A power loss and one lost disk kept the site down

**Found by:** a model tester (expiry-3).

**Symptom:** After a power loss during joins, one voter returned without data. The site waited for `seawall cluster recover` in 6 of 13 restarts.

**Cause:** Filters and voters each sync once a second, so a filter's `last-insert` was often ahead of both remaining images.

**Fix:** While every voter answers and has an image, a filter records an insert 1 s late. Otherwise, and at a stop, it records at once. An unconditional
delay was rejected: the image of a voter that died shortly before the power loss would pass as complete. A second version in the file needs a new format.

**Test:** `SiteStartsAfterAPowerLossDuringInsertsAndOneLostDisk`, `SingleImageThatMissedTheLastSecondStartsNoSite`, and the two `Records` tests beside them.

**Cost:** If a voter's disk stalls unnoticed just before a power loss, its image passes as complete while it lacks up to 2 s of sessions, not 1 s.
