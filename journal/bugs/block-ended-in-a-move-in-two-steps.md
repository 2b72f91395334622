# A timed block ended when its server moved in two edits

**Found by** a model tester.

**Symptom.** One sync added the new address, the next removed the old one, and a block of 30 days ended.

**Cause.** A transfer needed its departure and arrival in one edit.

**Fix.** If an edit removes one address of a server, its blocks move to a remaining address of that family.

**Test.** `test_a_block_follows_a_server_that_moves_in_two_runs`.

**Not covered.** Between the two edits the block covers only the old address. A mode still ends, and so does a block if pushes make the two steps.

**Regression.** A model tester found that the moved block replaced a longer one at the remaining address. The later expiry now stays
(`BlockOfARemovedAddressShortensNoBlockOfTheRemainingOne`).
