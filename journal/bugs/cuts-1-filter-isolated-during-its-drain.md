# cuts-1 and cuts-2: a filter lost all nodes during its drain or stop

**Found by:** a model tester (cuts). cuts-1 came with the fix of [ledger-1](ledger-1-replacement-fails-during-a-drain.md).

**Symptom:** One of two filters lost every node while it waited for the routers, and the other filter died. After `seawall drain` it
signalled `down` for 3 s more, and 455 to 588 packets were lost instead of 20 to 84 (cuts-1). After SIGTERM it exited as the last filter,
as did a drained filter that got SIGTERM before it had become a [standby](core-1-drained-filter-stays-out.md) (cuts-2).

**Cause:** The waits that hold the controller's mutex polled only for failed replacements. An isolated filter does not count them as
failed, and only the maintenance loop made it a standby. A confirmation that no primary answered counted as an approval.

**Fix:** Those waits also poll for isolation. A filter whose withdrawal is unfinished returns to service, and its drain or stop is refused.
A drained one becomes a standby during its request. It then stops without a primary only after a whole request, 3 s, in which no router used it.

**Rejected:** Ending the confirmation early and becoming a standby. That reports a successful drain that nobody has confirmed, and a stop
would still exit.

**Cost:** An isolation of 250 ms during the wait fails the drain, and so an upgrade, although the replacement may be healthy. A drained filter
that loses all nodes as its stop begins takes 3 s longer to exit. A crash of the replacement within the detection time before the exit is
still treated like one just after it.

**Test:** `test_filter_returns_if_it_loses_all_nodes_during_the_wait` and `test_drained_filter_stays_if_it_loses_all_nodes_during_its_stop` in
`tests/system/test_drain_faults.py`.
