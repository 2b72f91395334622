# core-1 and core-7: a drain ended too late or too early

**Found by:** a model tester (core).

**Symptom:** One of two filters was drained, and stayed out while a router had no filter (core-1). A BFD outage of 1.5 s at the router
ended a drain although no filter had failed (core-7).

| Trigger | Cause |
|---|---|
| The other filter loses one of two routers | A session with any router counted as a replacement |
| It loses its membership, and dies later | Only members were remembered as replacements |
| The drained filter reaches no voter, and the other one dies | Silent voters counted as a replacement |
| The router restarts | Filters without a session counted as failed, although no node had one |

**Fix:** `ReplacementMonitor` checks each router that used the filter when its drain began. A drained filter now polls the other
filters for their sessions. A router that the voters have lost too counts as restarting, until 3 s after its return. If no router uses
any filter for 10 s, the drain ends anyway, because the drained filter may be the only node that still reaches one.
`CatchUpGate` had the first cause too: a lagging filter that has withdrawn now returns for any router that the voters reach and no filter serves.

**Cost:** Up to 16 more polls every 20 ms from each drained filter. The restart of a router that has no BFD with the voters cannot be told
from a failed link, and ends the drain. On a site with over 16 nodes without a vote, a filter that is not being polled counts as serving every router.

**Loss of every node at once:** the filter has the same inputs when its own cable is pulled, which is a common reason for a drain. Ending the
drain is therefore wrong, and so is staying `down`. It now stays drained but signals `degraded` until it hears of a replacement, so only a
router without a `ready` filter uses it. Once it has forwarded sessions in that state, its stop needs a new approval. The cost: if the other filters
run but are only `degraded`, it gets a share of the traffic and drops the sessions that it has missed, as any cut-off filter does.
A model tester (restarts) showed this cost as restarts-8: drain filter-1, cut its peer connections, establish a session, and lose two trackers.
Both filters are then `degraded` with BFD up; filter-1 drops the session and filter-2 forwards it. Without the cut, filter-1 stays `down`.
The packets were sent to each filter directly, without a router. This is within limit 2 of [the promises](../../docs/promises.md), but release
0.1.0 has no standby and so lacks this cost. The new approval had a gap too: [restarts-7](restarts-7-standby-stops-while-in-use.md).

**Test:** `tests/unit/replication/replacement_monitor_test.cpp`. Its `ReturnsAfterItLostEveryNodeAtOnceAndTheReplacementDied` demanded the end of
the drain, which `StaysDrainedWhenItsOwnLinkFails` forbids for the same inputs. It now demands that routers can use the filter, within 0.5 s
instead of 5 s. `test_drained_filter_is_usable_while_no_other_node_answers` runs real nodes.
`DisplacedFilterReturnsWhenTheOtherFilterLosesOneOfTwoRouters` in `health_test.cpp` covers the gate.
