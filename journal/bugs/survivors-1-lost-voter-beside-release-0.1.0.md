# survivors-1: a lost voter acknowledges beside release 0.1.0 (partly open)

**Found by:** a model tester (recoveries), by reading. Unit tests show it. It was not repeated with real processes.

**Symptom:** Some node runs release 0.1.0. Voter C is lost. It returns to the primary B just as voter A and the filters are cut off, and the two commit sessions.
Then C is cut off and B restarts. A leads a recovery, and the filters are `ready` without those sessions until C returns.

**Cause:** `is_excluded` let a lost voter acknowledge if it had last heard any node with wire version 1. `holds_every_commit` assumed that it never does.

**Fix:** Only a reachable voter of 0.1.0 suspends the exclusion. A voter that has heard one does not rely on the exclusion until it has been current
with every voter upgraded.

**Cost:** While a voter runs 0.1.0 and one is lost, a crash of the primary makes new sessions wait for the lost voter or for `seawall cluster recover`,
unless a voter of 0.1.0 leads the recovery.

**Still open:** C runs 0.1.0, and both other voters are upgraded while it is cut off, which needs forced stops. Neither then knows its release.
Distrusting every voter that was never heard would make sites without 0.1.0 wait too.

**Tests:** `MixedRecoveryTest`. `RecoveryWaitsForAReleasedVoterThatNoRunningVoterHasHeard` is expected to fail.
