# rejoin-1: the last filter stayed down in two more ways

**Found by:** a model tester (rejoin).

**Symptom:** A lagging filter stayed `down` after its replacement had lost its router link (rejoin-1), or after it had itself
been paused for 0.3 s as the only filter (rejoin-2). All 500 probes of old sessions were lost.

**Cause:** The fix of [faults-12](faults-12-displaced-filter-stays-down.md) judged the other filters by their health alone,
and covered only a withdrawal for a better filter.

**Fix:** A filter counts as used only with a router's BFD session. Any filter that has been in use returns after 0.5 s if no
other is used. The delay lets the best of several returning filters come into use first. A restarted filter still takes no
traffic before it has caught up. The return of [a drained filter](disks-6-drained-survivor.md) uses the same definition.

**Test:** `DisplacedFilterTest.ReturnsWhenTheOtherFilterLosesItsRouter` and
`OnlyFilterReturnsAfterABfdFailureAlthoughItIsBehind` in `tests/unit/replication/health_test.cpp`.

**Cost (open):** a silent filter may be dead, or cut off from all nodes while the router still uses it. In the second case the lagging
filter returns beside a better one, and drops its share of the newer sessions. The fix stays, because the first case is the likelier
one and loses every packet. `DisplacedFilterTest.StaysOutWhileTheRouterUsesACutOffFilter` is expected to fail.

The simulator's unchanged checker reported a returning filter in 3 of 20,000 seeds on c89eec1. Seed 7618 is the case above. In 7587
the better filters had lost their router for 160 ms, and were about to return. In 11867 one filter was dead and the others were loading.
Each returning filter was loading a snapshot, which ends by itself. Such a filter now waits 3 s instead of 0.5 s, unless every other
filter answers that it is `down` (`Campaign.LoadingFilterStaysOutWhileAnotherMayBeServing`).

That is a trade. If the silent filter is dead, as in 11867, the router has no filter for up to 2.5 s longer, and old sessions lose packets
that the loading filter would have forwarded. A return after either delay is the second consequence of
[limit 2](../../docs/promises.md#limits), which the checker does not model, so other seeds may still report one.

**Why no rule of the nodes can fix it:** `ReturnsWhenTheOtherFilterDies` and `StaysOutWhileTheRouterUsesACutOffFilter` give every
reachable node the same inputs, and demand opposite results. Only the router knows the difference.

| Evidence or policy | Why not |
|---|---|
| Return only after the other filter's connection has closed | A machine that loses power closes nothing, and every packet would be lost |
| Wait longer after a silence | Every packet is lost for that time after a power loss, and a longer partition has the same effect as now |
| Stay out while the trackers see inbound packets | A mirror may be before the filters, or carry traffic that is not diverted |
| A third BFD address, whose route ranks below `usable` | This would fix it, but needs another address for each filter and a change of every router |

Staying out in both histories breaks P1 in the first, where a tracker and a filter survive and every session loses every packet. The two BFD
sessions cannot carry a third rank either: the unused combination, `ready` without `usable`, is `ready` to a router.
