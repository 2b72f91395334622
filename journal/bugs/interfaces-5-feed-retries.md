# interfaces-5: the retries of a feed exceeded its publisher's limits

**Found by** a model tester.

**Symptom.** After `Retry-After: 7200`, the next attempt was due in 300 s. A drastic update was downloaded 288 times a day.

**Cause.** Every failure had the same delay.

**Fix.** `FeedBackoff` doubles the delay up to `refresh`, starts at an hour if a URL has sent its list, and follows `Retry-After`.
A new primary does not know the backoff, and makes one attempt within a minute.

**Tests.** `FeedBackoff.*` and `test_a_retry_follows_retry_after`. The case passes.

**Cost.** A list returns later after a long outage of its publisher; `update-list` does not wait.
