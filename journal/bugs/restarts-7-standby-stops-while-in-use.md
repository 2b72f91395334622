# restarts-7: a standby filter stops although it is in use

**Found by:** a model tester (restarts).

**Symptom:** A filter was drained and all other nodes were paused, so it became a [standby](core-1-drained-filter-stays-out.md). It got SIGTERM,
and its first session packet 0.3 s later. It forwarded for 3 s (116 packets), then withdrew and exited as the only usable filter (2 of 2 runs).
After one packet before the SIGTERM, it kept running. Release 0.1.0 has no standby.

**Cause:** `DrainController::withdraw_from_routers` computed `is_used_standby` before it waited 3 s for a primary, and then forced the drain
with that outdated value.

**Fix:** The packet counts are compared after the wait. It costs nothing. A router that begins to use the standby between that comparison and
the withdrawal still loses it.

**Test:** `test_a_standby_filter_stays_if_its_first_packet_follows_sigterm` in `tests/system/test_node_lifecycle.py`.
