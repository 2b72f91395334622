# A withdrawal missed a voter that the operator reached

**Found by** a model tester.

**Symptom.** With the voters cut off from each other, `upstream withdraw` left the blackhole of another voter in effect, however often it was repeated.

**Cause.** Only the voter that ran the command passed it on.

**Fix.** If that voter misses another one, the client copies its records to every voter.

**Test.** `test_a_withdrawal_reaches_a_voter_that_only_the_operator_reaches`. The tester's case passes.
