# editors-2: a push at an upgraded node failed while the primary was not upgraded

**Found by:** a model tester.

**Symptom:** A push with an unchanged feed whose URLs are not sorted got "not fetched".

**Cause:** The node removed the prefixes of the unchanged feed but kept the file's order of URLs, which a primary of f719d86 takes for another source.

**Fix:** The push carries the active source, which the primary keeps in any case.

**Test:** `FetchNewFeeds.SendsAnUnchangedFeedWithTheActiveOrderOfItsUrls`.

**Cost:** None.
