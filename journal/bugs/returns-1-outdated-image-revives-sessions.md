# returns-1: an outdated image revives expired sessions (open)

**Found by:** a model tester (returns).

**Symptom:** One voter was down while its sessions expired. The site then started without its data volumes, which returned one at a time. If that voter was not the
first, the filters forwarded the expired sessions again. With `max_sessions = 100000`, 90,000 of them returned with the second voter, and left room for only about
47,000 of the third voter's 90,000 valid ones (2 of 2 runs). An import was refused. Nothing was revived if no voter had been down, or if all returned together.

**Cause:** Commit 5788e53, the fix of [epochs-2](epochs-2-empty-table-outranks-the-images.md). `Store::compare_image` compares only views, so an image that ends much earlier
in the same view is resubmitted with new timeouts. The bug before it was worse: every stored session was lost.

**Not fixed:** The first voter could also name its image's horizons, so that later ones omit what those have expired. This has not been tried.

**Test:** `test_an_outdated_image_revives_no_expired_session` is expected to fail.
