# The overlapped drain stopped upgrades behind FRR

**Found by** the suite: `test_clients_join_during_a_flood_and_survive_a_crash_and_an_upgrade[frr-routed]` failed once in a full run, and in 3 of 10 repeats.

**How it showed.** `seawall upgrade` stopped with "packets of sessions still arrive after the withdrawal".

**Cause.** Commit a49c3639 drained the next filter during the settle time, so within milliseconds of the previous filter's BFD session coming up. Why FRR then kept sending
packets to the drained filter was not traced. The same commit had broken `upgrade --resume`, as a model tester found.

**Fix.** Reverted; the test then passed 15 of 15. The upgrade of 19 nodes [measured with the overlap](../restart-waits.md) loses its gain of up to 1 s per filter.
`experiments/overlapped_drain.patch` has the change.
