# donors-1: `divert` keeps the rules that an earlier script added with an altname (open)

**Found by:** a model tester (donors). The fix of [sources-2](sources-2-altname-disables-the-firewall.md) caused it, and that bug was worse.

**Symptom:** `uplink_interface` is an altname, and the script of release 0.1.0, or the one before that fix, has diverted two prefixes. After one leaves `protected_prefixes`,
the new script's `divert` exits with 0, but that prefix's rule remains. It is deleted with the primary name, or if one version of the script runs both times. `restore` deletes it too.

**Cause:** The kernel stores a rule's `iif` as it was written. `divert` deletes only the rules with the resolved name.

**Proposed fix:** Also delete the rules with the configured name, if it differs.

**Test:** `test_divert_deletes_an_earlier_rule_with_an_altname` is expected to fail.
