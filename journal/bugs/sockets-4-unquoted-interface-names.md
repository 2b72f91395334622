# sockets-4: `tunnels` fails for some valid interface names

**Found by:** a model tester (sockets). In release 0.1.0, `create` fails in the same way.

**Symptom:** With an interface named `inet` or `10g0`, `create` and `divert` exit with a syntax error of nftables, and change nothing.

**Cause:** The rules have the names without quotes, so nftables reads a keyword or a number.

**Fix:** Every configured interface name in an nftables rule is quoted.

**Test:** `test_create_accepts_an_interface_name_that_nftables_needs_quoted`.
