# After a stall, filters waited for the hints of a cut-off site

**Found by:** `test_three_sites`, which disconnected 9 and 13 sessions while the host stalled.

**Symptom:** All cores stalled for 240 ms while one of three sites was cut off. The other filters were current 15 ms later, but their `ready` BFD sessions stayed down
for up to 500 ms. The routers meanwhile used the cut-off site's `degraded` filters too, which lacked 225 newer sessions.

**Cause:** After a stall a filter is `down`. On its return it asks all nodes for their hints, and is `degraded` until they reply. The connections to the cut-off nodes were still open.

**Fix:** Once it is current and in use, it waits only for the nodes that a voter names as in use. With stalls of 150 to 300 ms about every 3 s, `three-sites-small`
disconnected 0, 0, 0 and 4 sessions, against 98, 144, 36 and 0.

**Test:** `FilterSoftState.ReturningFilterAwaitsOnlyTheNodesThatAVoterNames`.

**Cost:** The hints of a node that is out of use may arrive just after the filter is `ready`.

**What remains:**

- A stall of 40 to 120 ms ends the leases but no `degraded` session. Until a filter is `ready` again, the routers use the cut-off site, as limit 2 of the promises allows.
  With such stalls for 30% of the time, five runs before the fix disconnected 129 to 304 sessions. A router has only two BFD sessions per filter, so it cannot prefer the sites that have a quorum.
- The 4 sessions had their handshakes about 280 ms earlier, just before a stall, and were probed before any filter was `ready` again.
- A stall of all cores also ends every BFD session, so packets have no route for up to about 65 ms after it.
