# field-2: an error page replaced a feed

**Found by:** a model tester, who also found rules-14, rules-15 and interfaces-7.

**Symptom:** One line of HTML, text or JSON that named the caller's address replaced a list of 12. An error reply in a list file was an
empty list. Lines with a port, a bad first line and ranges in JSON were skipped or misread.

**Cause:** The reader took any address among any text, skipped whatever was no valid address, and the guard ignored a loss of up to 20
prefixes.

**Fix:** Whatever resembles an address must parse. The text as a whole is refused if it has no entry and no comment, one address among
words, or addresses that may all start networks. Allowing only an address in the first column was rejected: it refuses published layouts,
and accepts `192.0.2.11 is rate limited`. No grammar can refuse a bare address, so an update that shrinks a list and keeps none of it is
also drastic at any size.

**Test:** The `PrefixListForms` tests and `NeedsConfirmationIfOneOtherAddressReplacesASmallList` in `tests/unit/rules/feed_test.cpp`.

**Cost:** A list of exactly one address with words beside it needs a heading or a comment line, and empty JSON is refused.
