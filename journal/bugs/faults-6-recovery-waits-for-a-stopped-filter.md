# faults-6: a recovery waits for a filter that was stopped or cut off (open after a cold start)

**Found by:** a model tester (faults).

**Symptom:** One filter is stopped, and the primary and a backup then restart together. No session is established until that
filter returns or the operator runs `seawall cluster recover`. Release 0.1.0 recovered by itself.

**Cause:** After two voters have restarted, any node may be the last holder of a commit, so [the recovery waits for
all](../three-limits.md).

**Fix for warm starts:** A backup applies a batch before any other node can, so the voters together have applied every commit. A
checkpoint now names its process if that was intact. The third, intact voter starts a recovery once both others have adopted
such a checkpoint, of the process that its log names, with no later batch in the retained log and the newest rules on disk. This
trusts that nobody replaces a voter's memory file with an older copy from the same process.

**Still open:** a voter that starts cold, as after a reboot or a kill in the middle of a change. Two histories look the same to
the nodes that answer. In one, the filter stayed stopped. In the other, the two voters committed a session as their links to
the rest failed, the filter returned and loaded it from one of them, and was then cut off. Two designs were examined, and neither built:

| Design | Why not |
|---|---|
| Stream to a non-member only what all member voters have stored | The last tracker cannot know that of its newest batches, so no stopped filter could rejoin from it. A snapshot cannot omit them either. |
| Commit on three nodes while a filter is absent | Safe, but it changes the commit rule and the view change, and a backup's failure would then stall joins until it is lost |

**Test:** `WarmRecovery` in `tests/unit/simulation/warm_recovery_test.cpp`. For cold starts,
`TwoRestartedVotersRecoverWithoutAStoppedFilter` in `tests/unit/replication/known_issues_test.cpp` is expected to fail.

**Why the cold case must wait:** in the second history a tracker and a filter survive, so P1 covers the session, and no filter may be `ready`
without it. Establishing new sessions without a `ready` filter is no alternative: routers may then use the cut-off filter, which cannot learn
them. A note on a voter's disk that it has served that filter would separate the histories, but a voter may return with an old or empty disk,
as it does in the test. Only the changed commit rule above remains, and P1 defines a session as established on two voters.
