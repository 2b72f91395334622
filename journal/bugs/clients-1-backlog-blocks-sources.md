# A tracker fault blocked sources within their rate

**Found by:** a model tester, on commit f719d86.

**Symptom:** After a cut link or a pause of two trackers, up to 25 of 30 addresses at 3 or 4 logins per second were blocked.

**Cause:** A flow was charged when its notice arrived, so a backlog looked like a burst.

**Fix:** Late proofs are not reported. Each report follows its sender's time, and one that is 0.2 s later than that sender's fastest is not charged.

**Test:** `DoesNotRefuseEvenArrivalsAfterABacklog`, `ALateProofIsNotCounted`.

**Cost:** Flows of the second after a stall are not counted. One more message of 9 bytes per report.
