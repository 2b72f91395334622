# A forced drain forces every later stop (open)

**Found by:** a model tester, in 4 of 4 runs.

**Symptom:** A voter is drained with `--force`, another dies, and an unforced SIGTERM or `cluster replace` then ends the quorum.

**Cause** (read): `DrainController::drain_node` keeps the highest override until a resume. `upgrade --force` relies on that. No fix was tried.

**Test:** `test_a_stop_after_a_forced_drain_keeps_the_quorum`, expected to fail.
