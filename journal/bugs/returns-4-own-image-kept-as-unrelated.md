# returns-4: a voter keeps its own image as an unrelated one

**Found by:** a model tester (returns).

**Symptom:** The primary was paused 70 times, and no node restarted. At the next rewrite, each voter kept an `image-unrelated-*` of 30 to 60 MB (2 of 2 runs).
After 5 failovers, none did. No node removes such a file.

**Cause:** Commit 5788e53. `read_view_chain` reads only the views of an image's snapshot, not those of its log, and the new snapshot remembers only 64.

**Fix:** `preserve_unrelated_image` and `Store::has_unrelated_image` share one rule: an image whose version the new chain has forgotten may be an ancestor.
After 70 failovers, no voter keeps a copy.

**Cost:** An unrelated image with a lower view is not kept either, if the site has had 64 views before it returns.

**Test:** `ImageStoreTest.RewriteAfter64ViewsKeepsNoCopyOfTheImage`.
