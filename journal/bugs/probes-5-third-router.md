# Filters chose a router that failed its probes although a third passed them

**Found by:** a model tester (probes).

**Symptom:** `next_hop` died, the second router had no path to the servers, and the third had one. 11,632 of 11,660 packets were lost.

**Cause:** Probe results counted only while `next_hop` returned its own.

**Fix:** A router that fails its probes is replaced by `next_hop` if that returns them, or else by the first router that does and has a BFD session.
The session is required so that stopping BIRD still takes a router out of use. The tester's case loses 126 packets, in the 60 ms of BFD.

**Cost:** None known. Only the first prefix is probed, as before.

**Test:** `NextHopSelector.PrefersAForwardingRouterWithASessionAfterTheNextHopFails`.
