# A message of two addresses at one of a feed's URLs removes its prefixes

**Found by:** a model tester, at aa1b6bd6. f700e313 narrowed the check of [this bug](editors-6-error-page-at-one-url.md).

**Promise:** docs/lists.md: one of several URLs may have a single new address while the list loses over 20 only if the update is confirmed.

**Symptom:** A feed has URLs of 100 and 400 prefixes. The first answers with one new address on two lines. `update-list` succeeds without `--confirm`, and the list shrinks to 401 (2 of 2 runs).
An IPv4 and an IPv6 address have the same effect, which the manual permits. With the address on one line, the update is refused (2 of 2).

**Cause:** `fetch_feed` tests `part.size() == 1`, before duplicates are removed. No size is recorded per URL.

**Why no threshold works:** URLs of 100 and 2 prefixes that become 70 and 2 new ones are a normal update. URLs of 70 and 32 with the same result are this bug. The union is the same in both.

**Fix:** A push and an update record the size of each part as an [annotation of the change log](../change-log-annotations.md). A part without a listed prefix needs confirmation if it shrinks by more than
`max_change_percent`, which is the rule for a whole list. Without recorded sizes, a net loss of over 20 prefixes counts as that part's.

**Tests:** `test_a_bare_address_at_one_of_two_urls_needs_confirmation`, and `test_a_bare_address_at_a_url_with_few_prefixes_needs_confirmation`, which was marked as expected to fail.

**Cost:** 16 bytes per part. A rotating URL that shrinks from 3 addresses to 1 needs confirmation, as a list of its own does. So can the first update after a restore or an upgrade, if the list shrinks beside a rotating URL.
