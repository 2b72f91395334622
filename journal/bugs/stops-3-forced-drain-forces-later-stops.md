# A forced drain forced every later stop

**Found by:** a model tester, in 4 of 4 runs.

**Symptom:** A voter is drained with `--force`, another dies, and an unforced SIGTERM or `cluster replace` then ends the quorum.

**Cause:** `DrainController::drain_node` kept the highest override until a resume, and applied it to every later request.

**Fix:** An override belongs to its request. It applies to the later stop only if the request declared one, as `upgrade --force` does. Any other stop is decided by
`check_stop` and waits for the routers. A forced drain outlasts that refusal.

**Test:** `test_a_stop_after_a_forced_drain_keeps_the_quorum` and `test_the_last_filter_stays_drained_and_running_after_a_forced_drain_and_an_unforced_stop`.

**Cost:** A node that the cluster cannot spare stops only with SIGINT or a forced `POST /v1/stop`. The `upgrade --force` of commit 6a3d1eb declares no stop, so use this release's command.
