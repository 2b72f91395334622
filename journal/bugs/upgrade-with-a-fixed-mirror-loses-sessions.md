# A rolling upgrade from f719d86 lost sessions with a static mirror or a single tap

**Found by:** a model tester (expiry-5).

**Symptom:** `seawall upgrade` succeeded, but only 409 (on overloaded cores) to 581 of 600 sessions remained. The rollback lost more.

**Cause:** The old primary decided expiry until it was upgraded last, and it starts no hold when a tracker leaves.

**Fix:** A node does not rely on a primary of an earlier wire version for that hold. Rules 2 to 4 apply only to trackers whose mirror no BFD session moves.

1. A voter replaces such a primary, so only the first tracker of an upgrade and the last one of a rollback restart under it. Voters are upgraded before the other trackers.
2. While that tracker is no member, the upgraded members report no progress, so the ticks stop. Filters are upgraded first and rolled back last, so there are such members.
3. The voter that has taken over starts a hold with its first tick, for the packets that nobody saw.
4. In a rollback, the tracker exits without leaving. It is then lost, for which every release starts a hold; by rule 2, that runs from its return.

**What did not suffice:** No order of restarts does: a draining primary hands over to another old voter, so the first tracker always leaves under the old release. A hold
alone comes too late for a restart that takes over 0.1 timeouts, and stopped ticks alone leave the unseen packets uncovered. The first version asked which routers the trackers
list instead of which have a session with one. A static mirror's router can be listed, and 555 of 600 sessions remained.

**Runs:** 3 trackers and 2 filters behind BIRD, a timeout of 4 s and silent clients. Servers send to 300 of them every 0.2 s, and to 300 every 3.8 s. Steal time was under 2%.

| Mirror | Downtime per node | Before: upgrade, then rollback | After |
|---|---|---|---|
| Static | 4 s before, 8 s after | 545, 539 | 600, 600 |
| One tap, at the second tracker to be upgraded | 8 s | 329, 329; none were left for a time | 600, 600 |
| One tap, at the first | 8 s | Not run | 600, 600 |

**Tests:** `EarlierPrimaryTest` and `MixedReleases.VoterOfAnEarlierReleaseDoesNotStayPrimary`. The runs above need the released program.

**Cost:** The first upgraded voter becomes the primary, so a faulty build leads earlier. With such a mirror, the cluster's clock stands still while one tracker restarts.
