# An operator's policy rule without a priority bypassed the filters

**Found by:** a model tester (loops).

**Symptom:** A rule added between `create` and `divert` got priority 0, and preceded the diversion. A regression of
[probes-1](probes-1-next-hop-without-uplink.md).

**Cause:** The kernel gives such a rule one less than the priority of the second rule, and `create` added rules of priority 1.

**Fix:** They have priority 32765. The priorities that such a rule gets, as measured:

| Added | Release 0.1.0 | Before the fix | Now |
|---|---|---|---|
| Between `create` and `divert` | 32765 | 0 | 32764 |
| After `divert` | 999 | 0 | 999 |

After `divert` it precedes the diversion, as in 0.1.0 and as `ip rule add` is meant to. The manual says so.

**Cost:** The operator's rules precede those of the reverse path check, so one that rejects a client's address also fails that check, as in 0.1.0.

**Test:** `test_a_rule_without_a_priority_between_create_and_divert_bypasses_no_filter` in `tests/interop/test_router_faults.py`.
