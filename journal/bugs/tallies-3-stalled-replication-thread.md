# tallies-3: a filter whose replication thread hangs drops newer sessions (open)

**Found by:** a model tester (tallies), in the [record check of 361811b](../record-check-361811b.md).

**Symptom:** One filter's replication thread was stopped, and two voters were then paused. With no filter `ready`, the router used the stalled filter
beside a current one, and it dropped the sessions established since the stall. That repeated in 2 of 2 trials and on bee88f8, and not with
the whole process paused. Release 0.1.0 was not tried.

**Cause:** `Lease::ready_until` expires without the replication thread, but `Lease::is_serving` has no deadline. So the filter stays `degraded`, and its BFD thread
keeps the usable session up. Only the replication thread can notice that a reachable node is ahead, and catch up or withdraw.
The simulator counts a stalled filter as reaching no node (`FilterUsage::find_reachable_holder`), and so accepts the loss under limit 2.

**Fix:** None was attempted. A deadline for `is_serving` would withdraw the filter, but also the last filter in use, which still forwards every older session.

**Test:** `test_a_filter_whose_replication_thread_hangs_catches_up_or_withdraws` is expected to fail.
