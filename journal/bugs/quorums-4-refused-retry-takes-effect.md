# quorums-4: a retry gets 409, and the change takes effect

**Found by:** a model tester (quorums).

**Symptom:** A voter and one of two filters are down. A block of a prefix with 5 sessions is accepted, and its client times out. The prefix then has 200 sessions, and the retry
with the same `request_id` gets 409, which means that nothing changed. The block becomes active when the voter returns (3 of 3 runs; no 409 in 2 runs without the new sessions).

**Cause:** `RuleChanger::refuse_hazards` looks for the request id only in the active set, and refuses without asking the primary, whose pending set has it. The check
dates from a271927. Release 0.1.0 has neither it nor request ids.

**Fix:** A node sends the hazards of a request that has a `request_id` to the primary, which first looks for that id in its newest set.

**Cost:** While a set cannot be activated, such a request gets 503 with its hazards after 25 s, instead of 409 at once. The commands
always send an id.

**Test:** `test_the_retry_of_an_accepted_change_is_not_refused`.
