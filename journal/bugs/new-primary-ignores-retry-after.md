# A new primary ignores a feed's `Retry-After`

**Found by** a model tester.

**Symptom.** The publisher answered 429 with `Retry-After: 3600`, and the primary was stopped. Its successor sent one request within 10 s, with a `refresh` of 2 s. 3 of 3 runs; without the stop, none.

**Cause.** `FeedBackoff` belongs to one process. A new primary waits only for `refresh`, and at most 60 s.

**Fix.** The primary records a `Retry-After` that exceeds this wait as an [annotation of the change log](../change-log-annotations.md), and its successor reads it. A successful update removes it.

**Test.** `test_a_new_primary_follows_retry_after`, which was marked as expected to fail.

**Cost.** One version for each such reply. A primary that fails before that version is active, or a successor that runs f719d86, still causes one early request.
