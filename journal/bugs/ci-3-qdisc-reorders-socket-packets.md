# ci-3: the test link's qdisc reorders packets for the socket back end

**Found by:** continuous integration, on db68f3d. The fix of [ci-2](ci-2-veth-ring-overflow-in-port-tests.md) caused it.

**Symptom:** `AnyPortReceivesInOrderWhatTheOthersLeaveQueued/0` received packet 925 in place of 920.

**Cause:** Inferred, not traced: without XDP, veth delivers through a backlog per CPU, and another CPU than the sender's can drain a qdisc.

**Fix:** `VethTest::open_group` removes the qdisc unless the group uses AF_XDP, which restores the earlier link for the socket back end.

**Test:** That test, unchanged. In parallel copies it failed 2 of 192 runs before the fix, and none of 183 after it. With AF_XDP, none of 358 failed.
