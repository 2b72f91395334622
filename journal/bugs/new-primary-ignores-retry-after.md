# A new primary ignores a feed's `Retry-After`

**Found by** a model tester.

**Symptom.** The publisher answered 429 with `Retry-After: 3600`, and the primary was stopped. Its successor sent one request within 10 s, with a `refresh` of 2 s. 3 of 3 runs; without the stop, none.

**Cause.** `FeedBackoff` belongs to one process. A new primary waits only for `refresh`, and at most 60 s.
