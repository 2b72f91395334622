# sockets-1: `create` does not restore the strict reverse path check after a flush

**Found by:** a model tester (sockets). It is a regression of bd216c4, the fix of [connectors-1](connectors-1-strict-rp-filter.md). Release 0.1.0 kept
the check, but dropped the servers' real replies too.

**Symptom:** A router has `rp_filter=1`. After `create`, `nft flush ruleset` and the second `create` that `docs/router.md` prescribes, 20 of 20 datagrams
that a server sent with a foreign source reached the Internet, also after `restore`. Before the flush, none did.

**Cause:** `allow_server_replies` replaces the strict setting with `rp_filter=2` and an nftables rule. Its next run reads that 2 as the operator's
setting, and adds no rule.

**Fix:** A policy rule without an action, of priority 32767, records that the interface was strict. `create` rebuilds the nftables check from
those rules, and removes both once `rp_filter` is 0.

**Test:** `test_create_restores_the_strict_reverse_path_check_after_a_flush`.
