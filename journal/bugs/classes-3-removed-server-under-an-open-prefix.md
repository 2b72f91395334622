# Removing a server shortened its sessions' timeout if its prefix listed the port

**Found by:** a model tester (classes), beyond the fix of [witness-1](witness-1-closed-port-shortens-timeouts.md). Release 0.1.0 does not have it.

**Symptom:** A prefix listed `tcp/22`, and a server in it `tcp/22@long`. After `rules remove-server`, its sessions had the class `tcp`.
With timeouts of 6 s and 2 s and a packet every 4.5 s, 50 of 50 were dropped.

**Cause:** The scan recognized a removal only by the closed port, but here the prefix's service takes the port over.

**Fix:** No timeout is shortened at an address that has lost its last server. Servers that share an address have different ports, so
removing one of several still closes its ports.

**Cost:** Up to two binary searches of the servers for each session that would move to a shorter class; that was not measured.

**Test:** `KeepsTheClassOfARemovedServerWhosePortStaysOpen`.
