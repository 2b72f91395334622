# rules-11, rules-12 and rules-17: changes that the guard did not see

**Found by:** a model tester.

**Symptom:** `admitted_percent = 100`, a cut of `source_flows_per_minute` and a `rate_limit` per source for all traffic needed no
`--confirm`. Four routes ignored `dry_run=1`, and one of them ended a drain.

**Cause:** The guard read `flows_per_second` instead of the effective rate, knew only rates per second, and exempted limits per source.
Those routes did not check their parameters.

**Fix:** It uses `get_flow_rate`, includes rates per minute, and has no exemption. The routes refuse unknown parameters.

**Test:** `tests/unit/rules/session_hazards_test.cpp` and `tests/system/test_unknown_parameters.py`.

**Cost:** A new limit per source for all traffic needs `--confirm` at any rate, as the manual says.
