# A message of two addresses at one of a feed's URLs removes its prefixes (open)

**Found by:** a model tester, at aa1b6bd6. f700e313 narrowed the check of [this bug](editors-6-error-page-at-one-url.md).

**Promise:** docs/lists.md: one of several URLs may have a single new address while the list loses over 20 only if the update is confirmed.

**Symptom:** A feed has URLs of 100 and 400 prefixes. The first answers with one new address on two lines. `update-list` succeeds without `--confirm`, and the list shrinks to 401 (2 of 2 runs).
An IPv4 and an IPv6 address have the same effect, which the manual permits. With the address on one line, the update is refused (2 of 2).

**Cause:** `fetch_feed` tests `part.size() == 1`, before duplicates are removed. No size is recorded per URL.

**Fix and test:** None yet.
