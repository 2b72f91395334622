# Removing a server or closing a port shortened its sessions' timeout

**Found by:** a model tester (witness), in the fix of [rejoin-4](rejoin-4-class-raised-later.md). Release 0.1.0 does not have it.

**Symptom:** After `rules remove-server`, the sessions of `tcp/22@long` had the class `tcp`. With timeouts of 6 s and 2 s and a packet every
4.5 s, 50 of 50 were dropped. `--dry-run` counted no `timeout_shortened`, as for every other change of a service's class.

**Cause:** A closed port has the default class, and the scan took that for the operator's choice. The dry run compared only the timeouts
of the class that a session had.

**Fix:** A closed port can only lengthen a timeout. Its sessions therefore have at least the default timeout, and a server that is added
with the default class still needs no scan. The dry run asks the same function as the scan for a session's new class.

**Rejected:** Leaving all sessions of a closed port alone. Every added server would then need a scan, and expiry waits for scans.

**Cost:** If the port opens again with a shorter class, the remaining sessions keep the longer one. A dry run takes one more look-up of a
service per session; that was not measured.

**Test:** `test_closing_a_port_shortens_no_timeout`, `Impact.CountsOnlyWhatTheChangeCauses`.
