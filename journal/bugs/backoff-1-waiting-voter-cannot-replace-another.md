# backoff-1: a voter in its rejoin backoff cannot replace another

**Found by:** a model tester (backoff).

**Symptom:** With 3 voters, 2 filters and a table 96% full, a voter crashed twice. During its backoff the primary and one filter were killed.
The two running voters established no session, even after the backoff's 5 s, in 2 of 2 runs. They did after only one crash, on the build before
[the backoff](crash-loop-holds-expiry.md), and on release 0.1.0, whose voter was already `ready` in that run.

**Cause:** The waiting voter is no member, so it stays excluded. Only a recovery readmits it, and that needs most filters.
`RejoinBackoff::is_node_needed` ends the wait in time only if the filters fail first.

**Fix:** Two intact voters now readmit the excluded one with at least half of the filters, which is also what inserts need. Those filters only have to tell the
third voter of the view. Its own recovery needs most filters, and so includes one of them. Two readmissions share an intact voter, and need no common filter.
With real processes, the site was `ready` 0.24 s after the two failures; without the fix it was not after 12 s.
This also ends the same wait for a voter that was lost in a network partition.

**Cost:** None is known. The backoff is unchanged.

**Tests:** `Readmission.WaitingVoterReplacesAVoterThatFailsWithAFilter`. `OneOfTwoFiltersKeepsTheThirdVoterFromLeadingARecovery` and
`Quorums.ReadmissionSharesAFilterWithEveryPartialRecoveryAndTwoNodesWithEveryActivation` check the safety of the smaller quorum.
