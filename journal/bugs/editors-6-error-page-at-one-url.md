# editors-6: a bare address at one of several URLs replaced its prefixes

**Found by:** a model tester.

**Symptom:** One of two URLs answered with one address. The feed lost that URL's 100 prefixes without a confirmation.

**Cause:** `find_feed_hazards` compares the union of all URLs, and the set does not record which URL gave a prefix.

**Fix:** The fetcher applies the rule for a replaced list to each part: one that is a single new prefix needs a confirmation if the list loses over 20 prefixes.
At first that applied to any part without a listed prefix, and a model tester showed that a small rotating URL then stopped every refresh of a shrinking list.
That minimum spares a URL with one changing address beside a list that varies a little. A size per URL in the rule set was rejected, because it needs a new format.

**Later:** [Recorded sizes](two-line-message-at-one-feed-url-needs-no-confirmation.md) replaced that rule. A message that names a listed address is not covered.

**Test:** `test_a_bare_address_at_one_of_two_urls_needs_confirmation`.

**Cost:** A copy of the list during its download.
