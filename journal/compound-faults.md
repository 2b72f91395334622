# Keeping the promises through compound faults

## Problem

An outside check broke the promises on 1fad856 while the simulator passed 100,000 seeds. The simulator checked only `ready`
filters, and excused any recovery that could not reach a holder. With every filter in use checked, 1fad856's protocol failed
every seed at its first start, by serving without rules. Ignoring the first 600 ms, it failed 423 of 1,309 seeds, and of 100
seeds of each pattern:

| Pattern | Failed | Rule that fixes it |
|---|---|---|
| `restart-beside-survivors` | 100 | No traffic without rules |
| `filter-behind-filters`, `filter-chain` | 96, 92 | Any node catches up from any node |
| `isolated-filters`, `staggered-heal`, `one-way-cuts` | 88, 89, 31 | Insert only what the filters in use can learn |
| `resume-without-quorum` | 82 | Catch up before a failed BFD session returns |
| `empty-rule-witnesses` | 84 | Only a surviving tracker is a witness |
| `paused-survivors`, `outdated-witness`, `isolated-holder` | 98, 97, 24 | A recovery needs every voter, or a proof |
| `bit-flips` | 13 with false sessions | Suspect partitions are not served or resubmitted |

## When a recovery may go on without a voter

| Option | Result |
|---|---|
| Some answering node has kept its table | One filter that was cut off earlier passes that test with an old table (`outdated-witness`) |
| The survivors intersect every insert quorum | Still loses what two voters commit in the 120 ms before they notice a partition, if one then restarts: 5 of 100 `isolated-holder` seeds on the old protocol |
| Commit only when all voters or half of the filters have the batch | Not built: a round trip more per insert, and a backup's failure would make the filters stale |
| Always every voter or the operator | Safe, but one dead voter turns every restart of another into an outage |
| The surviving voter proves that it took part in every commit (chosen) | Automatic if it was the primary, or if the missing voter was already lost |

The proof needs a lost voter to stay out of commits, and a majority of surviving filters as the memory of later fences. The
cost: if the primary and a backup die together and only one returns, new sessions wait for the other or the operator.

When all voters answer, a recovery waits 1.5 s for missing filters and then goes on. Waiting for all of them would make one
dead filter block the recovery from a power loss. So what only an unreachable filter still holds is unknown until it returns.
[A later change](three-limits.md) closed that gap.

## When a degraded filter withdraws

The design said that a filter takes no traffic while it knows of a newer version. After a partition all filters know of one,
so the site would have no filter. The first version counted only inserts and rule sets, and withdrew for a snapshot. The
independent check then measured 0.34 s without any filter at 1 million sessions. Withdrawing delivers none of the missing
sessions, so now only a better filter displaces one. The design's wording of limit 2 cannot be met in that case by any choice.
Two things make it rare: a second ring keeps the batches before the last insert, and voters keep their newest batches across a
warm start. Without the latter, six nodes that were 283 batches behind reloaded 27 million sessions, for 11.7 s.

## Rules after a restart

An old disk looks like an intact one, and a cut-off tracker like the only survivor. P1 demands a rejoin from one tracker, so
that case serves and falls under limit 2; without a surviving tracker the filter waits. If the quorum was lost during a push,
the filter runs the accepted set. That let a minority and a later recovery give one number two contents, in 1 of 18,000 seeds,
so a primary now accepts sets only after an activation quorum has followed its view.

## Damaged memory

A checksum names a partition, not an entry. Dropping the partition would drop up to 10,000 good sessions during the reload.
Dropping only the keys that a look-up does not reach misses flipped values. The entries now stay until the snapshot is
verified, and those that it does not confirm are discarded before anything is resubmitted.

## Found on the way

| Fault | Fix |
|---|---|
| Delayed polls told the primary that cut-off filters were current | After a silence a node counts only after a full lease, and its version must be recent |
| A current but not yet ready process passed for its predecessor under a 900 ms detection time | Only readiness bypasses the restart guard |
| Filters that had left returned as `degraded` during a partition, and a session expired early | Any non-member can restart the hold |
| Nodes asked peers that they heard, but that could not hear them | Only a peer that answers polls is a source |
| One lost refresh stopped the ticks for 1 s | Small submissions are resent after 200 ms |
| With a 1 s timeout, a hold overran P5's bound by 59 ms | Its 6 extra ticks include the tick of the loss |

A searching node polls 16 peers at a time instead of 8, and a poll has grown by the new fields. At 16 filters it must hear every
peer within 250 ms, so the test of its traffic now allows 380 kB/s instead of 165.

The backoff for crash-looping nodes is gone. P4 lets a full table refuse new flows, and the backoff kept healthy nodes out for
up to 640 s. It was later [restored](bugs/crash-loop-holds-expiry.md).
