# sources-1: with `rp_filter=1`, a diversion rule without an exemption drops all IPv4 replies

**Found by:** a model tester (sources). It is a regression of the fix of [lobbies-3](lobbies-3-strict-check-ignores-iif-rules.md).
bee88f8 does not have it. Release 0.1.0 dropped the replies with any diversion rule.

**Symptom:** After `ip rule add iif INTERFACE to PREFIX lookup 100` for a second uplink, 0 of 3 TCP connections through it succeeded; before that fix, all did.
Another `create` repairs this, unless the rule lacks `to` or has `fwmark`. The same happened with an altname as `uplink_interface`,
and in 2 of 6 concurrent runs of `divert` by one copy of the script per uplink.

**Cause:** The reverse look-up in the `forward` hook finds every diversion, but only those that `list_diversions` prints are exempt.

**Fix:** Add `fib saddr oifname != INTERFACE` to the drop rule. That look-up has no `iif`, so it ignores diversions.

**Test:** `test_replies_pass_a_diversion_rule_for_a_second_uplink`.
