# Which sessions a tenant sees

**Problem.** Sessions outlive their server, so a port's next tenant must not be shown the previous one's players. The first rule derived a session's last refresh from `active_until`, the current
timeouts, and the tick minus a wall-clock age. A tester broke it in six ways, two of them without a fault.

| Option | Why not |
|---|---|
| Record the tick and the timeouts of the assignment | A class move, an import and a resubmission after a recovery all give a session a new value without a packet. A strong refresh and an insert also spread their extensions by different hashes, which differ by up to 6% of the timeout. |
| A bit in the session that only packets set | Entries have no spare bit that f719d86 could read. The parity of `active_until` would do, but resubmissions are refreshes too, and the assignment would need a pass whose end is recorded. |
| Each node keeps the keys that it had at the assignment | Lost by a restart, and absent from a backup |
| Show only sessions of which a packet was sampled | Safe, but every idle player of every tenant would be missing on a busy site |
| **Record the former flows in the rule set** | Chosen |

**Design.** An assignment first records a pending filter, which contains all flows. Once that is active, the node that received the edit scans its table. It first proves that it is current, because a paused or cut-off node would miss sessions. It sends a Bloom filter of the flows on its ports. The primary stores it as `Customer::former_flows`, so it is replicated,
stored and backed up with the assignment. A session outside the filter started after the scan. It is shown if its value also proves a refresh after the second of the assignment, by the first rule. One inside is shown only if some node's `TrafficRecorder` has sampled a forwarded packet of it under
this assignment (`ContinuedFlows`).

Every gap fails towards hiding: without the scan the pending filter stays, and beyond 2 million flows the scan records a filter of all flows. A false positive (under 0.1%), or a restart
of the node that saw the packet, hides a session until its next sampled packet.

**Costs.** One scan of the table for each edit that assigns a server, at the receiving node, so other edits do not wait; a node that is not `ready` answers 503. A scan of 25 million sessions takes 0.55 s, by the time of a listing. The filter takes 2 bytes per session that the ports had,
usually none, and stays until the next assignment. A listing that meets a former flow asks every node once. A player who was connected at the assignment appears after a sampled packet instead of after the next refresh:
seconds instead of minutes if active, but possibly never if nearly idle on a site that samples a few percent.

**The delayed reply.** The first rule works in whole seconds and ticks, so it also hid a session that started right after the reply. The request's thread now sleeps, without a lock, until the next whole second plus 650 ms (two ticks and the tick credit).
Six assignments took 0.79 to 1.62 s instead of about 0.1 s, and a session that started at the reply was listed in each. A sleeping request holds one of the node's 128 request slots.
With a 30 s timeout, 50 of 50 active sessions that started during the request appeared at their first refresh, after 19 to 21 s.

The rule also counts a tick as `kLocalTickDuration` (275 ms). With the nominal 250 ms, its threshold moves back by a tenth of the assignment's age, so it would stop hiding within about 10 s. With 275 ms, 0 of 340 sessions were listed after 25 s.

**Earlier designs.** The scan first preceded the edit, and missed the sessions that started in between. A second scan recorded those, but the tenant could see them until then, or for ever
[if it failed](bugs/failed-second-scan-was-only-logged.md).

**Not covered.** A session whose handshake precedes the activation and whose insert follows the scan is hidden by the first rule alone, with its gaps. After an increase of its timeout, a hidden session can need a second refresh. [Imports](bugs/import-after-an-assignment.md) and [added ports](bugs/added-port-hid-own-players.md) have records of their own.
