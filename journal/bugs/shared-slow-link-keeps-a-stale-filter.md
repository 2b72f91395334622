# A filter that shares its slow link with another node stays in use

**Found by:** a model tester, in commit 503db637. It is open.

**Breaks:** P1, and limit 2: "A filter that reaches a holder catches up or withdraws."

**Symptom:** Two nodes reach each other at full speed and all others slowly, as behind a congested uplink of a rack or a site. A filter among them never withdraws, or
returns after 0.5 s and then stays `degraded`, although it lacks about 25,000 sessions and receives from complete filters. Once no filter is `ready`, it drops their packets.

**Steps:** `seawall-lab` with 3,000 joins/s and a `slow_link` of 30,000 bytes/s from 2 s on, whose `nodes` are the whole group. At 12 s, voters are paused for 3 s.
The control has one `slow_link` per node, so the links inside the group are slow too.

| Group | Runs with dropped sessions | Control |
|---|---|---|
| Two of five filters | 3 of 3; 734 and 1,094 players' packets in the two runs with 20 packets/s per player at flooded servers | 0 of 3 |
| Two of four filters, 40,000 bytes/s | 1 of 1 | Not run |
| Two of five filters, 1.5 s of delay instead | 2 of 2 | 0 of 1 |
| One of three sites, 20 ms apart | 4 of 4 | 1 of 5 |
| A filter and a voter | 1 of 1 | 1 of 5 |
| A filter and a tracker without a vote | 1 of 2 | 0 of 1 |

The lab's router forwards no queries. One that does may keep a rack's filter out once it has withdrawn; that was not tested.

**Cause:** A peer that answers within 100 ms is trusted, even if it is equally far behind.

- `CatchUpGate::update_input_lateness` clears `is_input_late_` on its reply, and `LateReplies::find_used_filters` discards all late evidence if it is a voter.
  An experimental build that also required that peer to be current passed 3 of 3 runs with two filters, and 0 of 3 with a site.
- Since c8115a9c, `LateReplies::record_reply` lets a voter that stops naming a filter override all earlier replies. A voter behind the same link hears the other filters
  with gaps, so it keeps doing that. Ignoring the removals of a voter that is not current, in addition, passed 3 of 3 runs with a site.

Neither build ran any other test. Without a quorum no voter is current, so the second change would undo that commit there.

**Undiagnosed:** Two controls failed too, both with a slow voter. In one, the filter took 11 s to withdraw for the first time.

**Test:** None yet.
