# `coverage` exited with 0 and omitted a prefix in `bypass` mode

**Found by:** a model tester (operator-10).

**Symptom:** The prefix had 50 running flows without a session.

**Cause:** Filters look up no session in that mode, and the report left such prefixes out.

**Fix:** A selected prefix or server in that mode is listed as unknown, and the command exits with 1.

**Test:** `test_coverage_lists_a_server_with_its_own_mode_separately[bypass]`, which had asserted the omission.

**Cost:** A site with a permanent bypass needs `--address` for exit code 0.
