# reflectors-5: after a flush of policy rules, `create` deletes the strict reverse path check

**Found by:** a model tester (reflectors). It is a regression of 33d11ba, the fix of [sockets-1](sockets-1-strict-check-lost-after-a-flush.md).
Release 0.1.0 kept the check, but dropped the servers' real replies too.

**Symptom:** A router has `rp_filter=1`. After `create`, `ip rule flush protocol 94`, `create` and `divert`, 20 of 20 datagrams with a foreign source
reached the Internet from each of the servers' and the nodes' links. Before 33d11ba, none did.

**Cause:** The flush deletes the `nop` rules with those of the diversion. `create` takes their absence for the operator's request to end the check, as
`docs/router.md` describes it, and deletes the nftables table that still enforces it.

**Fix:** An interface's nftables check restores its policy rule, just as that rule restores the check. A flush of both loses the check.

**Test:** `test_create_keeps_the_strict_reverse_path_check_after_a_flush_of_policy_rules`.
