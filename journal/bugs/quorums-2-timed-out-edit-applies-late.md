# quorums-2: an edit that got 503 overwrites the next successful one

**Found by:** a model tester (quorums).

**Symptom:** A filter's bulk connection stalls, so an edit there gets 503 after 25 s. The client then changes the same server at the primary, and gets 200
with version 2. If the stall ends 50 ms after the 503, the first edit becomes version 3 and overwrites the second (5 of 5 runs; 0 of 2 after 1.5 s).
`docs/rule-commands.md` says that such a change takes effect before the next successful one, or never.

**Cause:** The primary keeps a request for 500 ms after its last copy. `RuleEditQueue::request_decision` skips an edit whose content has not
arrived, so later edits overtake it. This is a regression of a271927: release 0.1.0 kept the second edit in 2 of 2 runs.

**Fix:** A node withdraws an edit when its request ends. The primary puts an edit into a batch only if the source has answered a probe
that was sent after the previous batch, the last `StoreRules` and the edit's entry into the queue. The probe is a `RuleChunkRequest`
for 0 bytes with a nonce. Repetitions of the request cannot replace it, because they may be delayed too.

**Cost:** An edit that waited for a batch needs another round trip, which usually overlaps the activation. A source that
stalls after it has sent its edit delays each batch by up to 200 ms.

**Test:** The `EditOrder` suite.
