# rules-9, rules-10, rules-13, rules-16, field-5 and interfaces-8: failures of feeds

**Found by:** model testers.

**Symptom:** One line of 120 MiB took 3 GiB, and 12 dry runs 2 GiB. A failed allocation repeated the download at once, unreported. A push
of new options cleared an error and delayed the retry by a day. Errors named the wrong URL, one URL without entries froze its feed, and a
first byte after 10 s always failed.

**Cause:** No bound on a line or a JSON value; no reservation for a push's download; only `Error` was caught; a schedule was keyed by all
options; URLs were sorted; each part had to have entries; a fixed idle timeout.

**Fix:** Lines and values end at 1 MiB, each download reserves its peak, every exception is a failed attempt, and a schedule lasts as long
as its source. URLs keep their order, which is no part of the source. An empty part needs confirmation or `max_change_percent = 100`. Only
the total timeout applies.

**Test:** `tests/unit/rules/feed_test.cpp` and `tests/system/test_feeds.py`. The reservation, the failed allocation and the timeout have no
test in CI, because they need memory figures or long waits.

**Cost:** A node runs one command's download at a time.
