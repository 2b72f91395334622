# Record check of cf54e71

A model tester (final) ran 16 loads with 637 effective faults, and recorded 5.6 million packets and 62,388 requests. Unchanged nodes ran in network
namespaces behind a model of a BFD router: 3 or 4 trackers, 2 to 4 filters, 100,000 idle sessions, joins, a small flood and concurrent rule changes.
Fifteen loads had 75 s of kills, pauses, cuts, drains, disk faults, upgrades or restarts of the site, with one seed each. A separate checker compared
the record with the promises. Other work shared the machine. The IDs are those of the list of promises of release 0.1.0.

| Flag | Count | Reading |
|---|---|---|
| Lost session packets | 259; none of 2.89 million others | All at a cut-off `degraded` filter while none was `ready`, up to 17 ms after the cut ended: limit 2. Packets sent to a failed filter before BFD noticed (7,450), by an outdated route (82) or with no surviving filter (113,250) are excused. |
| Late or missing joins | 51 of 25,104 | The 47 that were read began as a tracker was cut off, paused or losing packets, which fits a known issue. The other 4 are in the load of isolations. |
| History: unknown start; no row | 952; 4 | All in the load of site restarts. Each group ends at a kill of every tracker, and trackers write their history once per second. The manual does not state this loss. |
| History: last packet; second row | 97; 2 | 95 are too late after a class move, and both second rows began near a tracker's isolation: known issues. 2 omit a packet sent just as every node was stopped. |
| Rollback without a version got 404 | 4 of 84 | At nodes that had just had a full disk, a crash or an empty disk. The error asks for a version. |
| Session alive 10 s after its last packet, with a timeout of 3 s | 10 of 942 | One group, while four nodes were stopped by SIGTERM, and 5 s after the last of them left. That is within C3 only if a graceful stop counts as a fault. The cause was not traced. |
| Slow recovery | 1 | A restarted tracker wrote its first log line after 4.4 s, and was `ready` 0.1 s later. The cause is unknown. |
| Another filter left `ready` | 1 of 119 | The checker's error: the upgrade had drained it. |

"Held" means no violation in these samples, outside the three limits of the manual.

| Verdict | Promises |
|---|---|
| Broken | B6, C5 (joins beside a tracker fault); A8 (history) |
| Held | B1 (small flood), B3, B6 (250 ms), B7, B8, B9, B10, B12, P1, P2, P3, C1, C4, C7, C9, C10, R1, R2, R8, R10, R13, R14, F1, F2, F4, F6, N1, N3, N9, A3, O5, O7 |
| Held in the sampled part | C2 (FIN, RST), C3 (30,110 sessions after the faults; the 10 above are undecided), C6 (every load recovered), C13, C14, R3, R4, R6, R9 (except the 404s), R17, R18, N10, A1, A4, A9, A11, A14, O8, O9 |
| Not sampled | B2, B4, B5 (at scale), B11 (the table never filled), C8 (no node diverged), and every promise not named above |

The same check of cf8ec9e, by a model tester (witness), had 26 loads and 8.5 million packets. It also lost no session packet outside the limits.
It flagged 108 of 35,441 joins, 809 unknown or wrong starts and 56 second rows. Targeted cases on that commit found `witness-1` to `witness-5` and
`witness-7` in [bugs](bugs). Its loads had missed the first five, and those cases were not repeated here.

## Upgrade from release 0.1.0

Both variants passed, once each, on a site of 51,000 sessions and 2,000 servers that the release had created. Under load, an interrupted and resumed
upgrade, a rollback and a second upgrade lost none of 48,378 probes, and no session or server. Offline, each build started on the other's files
with every session and server. The variant under `seawall up` was not run.

## Commits b308c3c and ae92b3f

While one filter ran a set that the voters could not store, a small push and `rules rollback 1` each replaced it, a hazardous push was refused, and
`explain` named the filter's version. A node of release 0.1.0 answered 409 to `expected_version=0`. b308c3c only added assertions to its test.

In that state, a push with the pending set's number, or with `--expected-version` of the active set, is not refused. It waits 25 s and fails with
"rule set 2 was accepted but is not active yet", and changes nothing. The first also happens if no filter runs the pending set.
