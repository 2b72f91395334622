# disks-7: a lost tracker that no router watches holds expiry (open)

**Found by:** a model tester (disks).

**Symptom:** If every router has `node_role = "filter"`, nothing expires after a tracker's crash until it returns or is
removed.

**Cause:** Each tick restarts the hold unless a tracker is `ready` at every router of the trackers, and a node without
routers never is.

**Fix:** none. Treating the empty list as satisfied would pass the script, but such a site mirrors without BFD. A cut-off
tracker then keeps receiving its share, and may be the only witness of a session whose packets are all outbound. The primary
cannot tell it from a dead one, so that change would trade a late expiry for an early one.

**Test:** `SessionsExpireAfterTheLossOfATrackerThatNoRouterWatches` in `tests/unit/replication/known_issues_test.cpp` is
expected to fail.

**Why no safe fix exists:** Compare two runs. In one, the tracker's machine loses power, and the session is idle. In the other, the tracker is cut off from
the nodes, and the static mirror keeps giving it the session's outbound packets. Every other node receives the same messages, packets and BFD states in both, so
it expires the session in both or in neither, and P5 forbids that in the second. A closed connection proves no crash either, because a firewall can reset it.
Only the router, through BFD, or the operator, through `seawall cluster remove`, can tell the runs apart. Release 0.1.0 promised this wait too.
`WaitingInputTest.OutdatedPacketRefreshesASessionThatAHoldHasKept` requires the hold beside such a silent tracker.
