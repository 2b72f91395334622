# Record check of 8227904, and leads

A model tester (core) ran 12 loads with 504 faults, on 2 to 5 trackers and 2 to 4 filters, and recorded 4.4 million packets and 51,502
requests. The IDs are those of the list of promises of release 0.1.0. The bugs `core-1` to `core-8` are in [bugs](bugs). Its checker lacked
the check of which version a rollback picks, and its mutation test was not repeated.

| Flag | Count | Reading |
|---|---|---|
| Lost session packets | 350 of 2.55 million | All at a cut-off or stalled `degraded` filter: limit 2. 307 are in the K2 schedule. For 1, another filter had been `ready` for 0.3 s, but not yet at the router. |
| Late or missing joins | 1,089 of 21,988 | 983 in the run whose churn was sized to fill the table, 40 in the first second of a dead mirror link. The other 66 are near tracker faults or packet loss, most within 3 s of a cut between the primary and another tracker; not all were examined. |
| History | 11 | 8 with a last packet 1 to 7 s too late, near a cut or stall; 2 second rows for a packet at the instant of expiry; 1 live session with an extra `expired` row |
| No route; slow recovery | 7; 1 | K6, where staying `down` is right; the 30 s withdrawal after a dead mirror link |

"Held" means no violation in these samples, outside the three limits of the manual.

| Verdict | Promises |
|---|---|
| Broken | B7, C1, P1 (core-1); B6, B13 (core-2); B12, C10, P5 (core-3 to core-6); A9 (core-5); O16, O7 (core-7); A8 (core-8) |
| Held | B1 (small flood), B3, B8, B9, B10, B11, P2, P3, P6, P7, C3, C4, C5, C6, C7, C9, R1, R2, R8, R10, R13, R14, F1, F4, F6, N1, N3, N5, N9, A3, O5, O12, O17 |
| Held in the sampled part | P4 (no eviction), C2 (FIN, RST), C12 (all processes killed), C13 (damaged files), C14, R3, R4, R6, R9 (`show`, content of a rollback), R17, F2, F10 (fragments), F14 (TCP), N10, A1, A4, A11, A14, O6, O8, O9 (`--resume`), O10; today's manual: fragments during a reload, `voter = false` |
| Not sampled | B2, B4, B5 (at scale), B14, C8 (no node diverged), C11, C15 to C19, R5, R7, R11, R12, R15, R16, R18, F3, F5, F7 to F9, F11 to F13, F15 to F23, N2, N4, N6 to N8, A2, A5 to A7, A10, A12, A13, A15, A16, O1 to O4, O11, O13 to O15, O18, O19, S1 to S7, L1 to L13; today's manual: hints, attack events, timed blocks, pushes that keep edits, backup, secret rotation, downgrades |

## Leads that nobody has confirmed

They come from several model testers, on 8227904 to e392f68.

| Area | Lead |
|---|---|
| Joins | 66 joins in the record above were late or missing near tracker faults. Later runs had 1 to 6 each, and one handshake dropped at a newly `ready` filter. |
| Joins | A backup that is cut from the primary stays `ready` for 3 s. Joins wait, and `sessions import` failed twice meanwhile. |
| Sessions | 37 packets were dropped at `degraded` filters during overlapping cuts, and not compared with the limits. |
| Sessions | Fragmented IPv4 datagrams were lost in 2 of 44 faults on shared cores, and not on cores of their own. |
| Sessions | By reading: if the horizons move during a reload, unconfirmed address pairs can be evicted. |
| History | A live session got an `expired` row after a one-way cut of the primary. Four sessions had duplicate rows. |
| Routers | A filter whose sends to `next_hop` are refused is `ready` before it probes; its restart lost 35 packets once. |
| Routers | By reading: a second copy of `tunnels` replaces the first one's nftables table. An edit of its interfaces, table or priority leaves the old rules. |
| Operations | Under `up`, `cluster replace` of a killed node to another local address once left it unreachable. |
