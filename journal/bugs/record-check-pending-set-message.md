# A change that waited for another's pending set was reported as accepted

**Found by:** a model tester, in the [check of cf54e71](../record-check-cf54e71.md).

**Symptom:** Too few nodes could store version 2. A push with that number, or with `--expected-version 1`, waited 25 s and failed with
"rule set 2 was accepted but is not active yet". It changed nothing.

**Cause:** The primary decides such a change against the pending set, and answers once that is active. The timeout's message named the
pending set without saying whose it was.

**Fix:** If the log already had that set when the request began, the message says that the change has no result because of an earlier request.

The wait stays. A refusal at once would rest on a set that may never become active, and that reads do not return.

**Cost:** None.

**Test:** `RuleEdits.TimeoutMessageIdentifiesAnEarlierPendingSet`.
