# returns-4: a voter keeps its own image as an unrelated one (open)

**Found by:** a model tester (returns).

**Symptom:** The primary was paused 70 times, and no node restarted. At the next rewrite, each voter kept an `image-unrelated-*` of 30 to 60 MB (2 of 2 runs).
After 5 failovers, none did. No node removes such a file.

**Cause:** Commit 5788e53. `read_view_chain` reads only the views of an image's snapshot, not those of its log, and the new snapshot remembers only 64.

**Not fixed:** `preserve_unrelated_image` could skip an image whose version the new chain has forgotten, as `Store::has_unrelated_image` does, or read the log's views too.
Neither has been tried.

**Test:** `KnownImageIssues.RewriteAfter64ViewsKeepsNoCopyOfTheImage` is expected to fail.
