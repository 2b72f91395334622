# Resent inserts kept the gate closed

**Found by:** a model tester, with a partition of 5 s and 50 to 80 Mbit/s between the voters.

**Symptom:** No join succeeded after the repair, until the link was widened. The primary refused 5 to 7 million inserts per second.

**Cause:** Trackers resent their whole window every 10 ms. Their polls waited behind it, so too few voters were current, and the primary refused again.

**Fix:** The primary keeps inserts while its gate is closed. All transmissions of submissions pass a delay-based window. See [flow control](../flow-control.md#submissions).

**Test:** `FaultRecoveryTest` and `WaitingInsertsAreNotResent` in `tests/unit/replication/flow_control_test.cpp`.

**Cost:** Inserts that a broken connection has lost are resent one round trip later.
