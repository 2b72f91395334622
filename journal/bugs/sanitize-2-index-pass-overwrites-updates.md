# sanitize-2: the pass that ends all sessions overwrites updates of the address index

**Found by:** ThreadSanitizer, in `test_a_changed_key_refuses_the_start_and_erases_nothing` of 7d647803.

**Symptom:** A data race between the main thread and `index-builder`, when a starting node discards or reloads the table that it is loading.
The index can then lack the pair of a session, so a filter ranks that player's new flows as those of an unknown address until the session is recorded again.

**Cause:** `AddressIndex::end_sessions` loads and stores every cell, also an empty one, and did not take the mutex under which the `IndexBuilder` stores cells.

**Fix:** It takes that mutex.

**Cost:** One lock per pass. The `IndexBuilder` waits during the pass.

**Not changed:** Updates that are still in the builder's queue are applied after the pass, so up to 65,536 cells of the earlier table count as live instead of as ended.
This was read from the code, and no effect was measured.

**Tests:** `AddressIndexTest.EndingTheSessionsLosesNoUpdateOfASecondThread` failed in 10 of 10 runs without the fix, and passed 200 of 200 with it.
