# sources-2: an altname as `uplink_interface` disables the uplink's firewall rules

**Found by:** a model tester (sources). Release 0.1.0 and bee88f8 have it too.

**Symptom:** `uplink_interface` is an altname, such as the `enp0s3` that udev adds to `ens3`. `create` and `divert` succeed, and traffic is filtered.
But the Internet could connect to three TCP ports of a filter, and forged server answers made a weak session for an unprotected address
behind the servers' interface. With the primary name, neither happened.

**Cause:** `ip` and `tc` resolve altnames. nftables compares `iifname` and `oifname` with the primary name only.

**Fix:** Resolve the three interface names with `ip -brief link show` when the script starts. An interface that does not exist yet keeps its configured name.

**Test:** `test_an_uplink_altname_admits_no_protected_source`.
