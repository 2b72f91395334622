# returns-1: an outdated image revives expired sessions

**Found by:** a model tester (returns).

**Symptom:** One voter was down while its sessions expired. The site then started without its data volumes, which returned one at a time. If that voter was not the
first, the filters forwarded the expired sessions again. With `max_sessions = 100000`, 90,000 of them returned with the second voter, and left room for only about
47,000 of the third voter's 90,000 valid ones (2 of 2 runs). An import was refused. Nothing was revived if no voter had been down, or if all returned together.

**Cause:** Commit 5788e53, the fix of [epochs-2](epochs-2-empty-table-outranks-the-images.md). `Store::compare_image` compares only views, so an image that ends much earlier
in the same view is resubmitted with new timeouts. The bug before it was worse: every stored session was lost.

**Fix:** Each voter that has replaced an unrelated image names its views and its clock, and a later voter applies those horizons before it resubmits.
One that has resubmitted also names the tick of that. A third image then omits each timeout class whose new timeout has passed, unless the resubmitted
image was older by a whole timeout. Before, a late third voter revived the sessions that had expired again.

**Cost:** A larger field in replies to unverified nodes, in the unreleased wire version 2. A voter with a shared image also waits up to 1.5 s for an unheard voter.
An outdated image cannot tell an expired session from one that was refreshed later, so both are omitted. The latter returns with the third voter or from the first one's file.

**Limit:** The horizons are in memory. An outdated image that returns after the other voters have restarted counts as a single one.

**Tests:** `test_an_outdated_image_revives_no_expired_session`, `ReturningImageTest.OutdatedImageRevivesNoSessionThatANewerImageHasExpired` (all six orders) and
`UnrelatedImageTest.ThirdImageRevivesNoSessionAfterItsNewTimeout`. In the original case, none of the expired sessions and all 90,000 valid ones return.
