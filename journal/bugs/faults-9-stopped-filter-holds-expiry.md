# faults-9: nothing expires while a router is off and a filter is stopped (open)

**Found by:** a model tester (faults).

**Symptom:** 1,000 idle sessions with a timeout of 3 s remained after 30 s. Release 0.1.0 expired them. A stopped tracker had the
same effect.

**Cause:** A router without BFD sessions may be on the far side of a partition, and a filter that has left may have returned
there as a `degraded` one. The simulator showed an early expiry without this hold.

**Fix:** For trackers only; for filters it failed, see [returns-3](returns-3-early-expiry-beside-a-bypass.md). A returning tracker needs a verified node's reply. Each member therefore reports the nodes whose successors have not polled
it, and the hold is not restarted while all members report every node that has left. Three more rules close the other ways
back: a leaving member hands its knowledge to the voters, it answers no returning node, and a node that cancels its leave waits
for a reply. This costs 17 bytes in each poll of wire version 2.

A member that restarts afterwards cannot tell whether its predecessor let the node in. Expiry then waits, as for a lost node, until the
router or the node returns or is removed.

**Test:** `SilentRouterTest` in `tests/unit/replication/hold_test.cpp`. Its
`SessionsExpireWhileARouterIsOffAndAFilterIsStopped` is expected to fail.

**Why no safe fix exists for filters:** That test and `FilterThatRestartsWhileCutOffHoldsExpiry` give the running nodes the same input: the filter leaves, and
neither it nor the router is heard again. One requires expiry and the other forbids it, so no rule of the primary passes both. The second run could only be
excluded at the filter, by forwarding nothing until a node has answered. That would break the promise that a local bypass needs no tracker and survives a restart.
Only the operator knows that the router is off, and says so by removing it or the filter.
