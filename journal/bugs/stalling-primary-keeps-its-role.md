# A primary that can make no progress keeps its role

**Found by:** a model tester, in commit 503db637. It is open.

**Breaks:** "New sessions need two of the three voting trackers", and the list of waits in the promises: two voters and all filters are `ready` throughout.

**Symptom:** One faulty voter stops the site for as long as the fault lasts, if it is the primary. The lab passes these runs, because it checks no deadline during a tracker's fault.

| Fault of the primary, for 11 s or more | Effect | Runs |
|---|---|---|
| `cpu_limit` with stalls of 117 to 135 ms, every 130 to 160 ms | No session is established, of 1,000 joins/s | 6 of 6; one ended after 10 s with a new view |
| `slow_link` of 65 ms each way, or 130 ms one way | No tick, so nothing expires. A rule push waits until the fault ends: 9 and 12 s. | 4 of 4, two with a push |

**Controls:** The same fault of a backup has no effect. Stalls of 240 ms, or 200 ms of delay, cause a view change. Stalls of 80 or 95 ms, and 40 ms of delay, stop nothing.

**Cause (read):** The backups replace a primary only after `kLeaderTimeout` (150 ms) of silence, and it resigns only at a round trip of 300 ms. It needs less to work:

- After a gap of `kCurrentLease` (120 ms) between two polls, `PeerTable::has_timely_polls` distrusts that peer for 140 ms. The primary's own stall causes such a gap
  for every peer, so the insert gate never opens.
- `Primary::advance_log` decides ticks, rules and requests only while the primary is current, which takes a round trip below 120 ms.

`Primary::hand_over` has no rule for a primary that stays unable to work beside two backups that are current.

**Test:** None yet.
