# backoff-1: a voter in its rejoin backoff cannot replace another (open)

**Found by:** a model tester (backoff).

**Symptom:** With 3 voters, 2 filters and a table 96% full, a voter crashed twice. During its backoff the primary and one filter were killed.
The two running voters established no session, even after the backoff's 5 s, in 2 of 2 runs. They did after only one crash, on the build before
[the backoff](crash-loop-holds-expiry.md), and on release 0.1.0, whose voter was already `ready` in that run.

**Cause:** The waiting voter is no member, so it stays excluded. Only a recovery readmits it, and that needs most filters.
`RejoinBackoff::is_node_needed` ends the wait in time only if the filters fail first.

**Not fixed:** No fix has been built. A voter that never waits would break the promise of the backoff, and its crash loop would again keep a full table from expiring.
That takes one faulty node, and this bug three, so the backoff stays. The status asks for the failed nodes or for `seawall cluster recover`.

**Test:** `WaitingVoterReplacesAVoterThatFailsWithAFilter` is expected to fail.
