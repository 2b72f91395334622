# Sessions expired while a missing tracker had their packets

**Found by:** a model tester (record-1, record-2, core-5, core-6).

**Symptom:** Two cut-off trackers on a tap saw every packet, and 0 of 200 sessions survived. With a static mirror, an upgrade cost 35 of 300
sessions and a tracker's stop a third.

**Cause:** `TickClock` took any `ready` tracker's BFD session as proof that the mirror had moved, and ignored a node that had left if its role never had BFD.

**Fix and cost:** See [expiry while a node is missing](../missing-nodes.md).

**Test:** `tests/unit/replication/fixed_mirror_test.cpp`, and the simulator's taps and static mirrors.
