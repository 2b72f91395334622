# datagrams-1: real traffic from a reflector port is dropped far below the budget (open for fast flows and low ports)

**Found by:** a model tester (datagrams). It came with ranked admission (a271927); release 0.1.0 lost nothing in these cases.

**Symptom:** With the default limits, 3 filters and a round trip of 80 ms:

| Traffic | Received |
|---|---|
| A player at NAT port 11211 sends 50 packets per second to a `quic` service in mid-stream, and waits 10 s for a repair | 464 of 750; 176 with 16 filters |
| A join from that port starts with 6 packets at once, with 16 filters | 3 of 6 |
| A server makes 80 DNS look-ups per second from ports of its service `udp/50000-52000` | 252 of 300 replies |
| It makes 5 per second, and that service also gets 400 NTP replies per second | 4 of 25 replies |

Port 11212 loses nothing, and neither do 80 look-ups per second from unlisted ports.

**Cause:** `FlowAdmission::restricts_invalid_packet` held such packets to a sixteenth of `flows_per_second` even without contention, and
`record_admission` starts no provisional flow for them. One flow thus got 62 packets per second, divided by the number of filters.
`is_client_socket` expected no reply at a service of up to 4,096 ports.

**Fix:** While its service's load is below the budget, such a packet also gets the tokens that all ranks leave, if its source port is at least 1024 or it
goes to a range's port from 32768 up. All four cases lose nothing with 3 and 16 filters. A tracker also expects the reply to a DNS query from any range:
beside 2,500 NTP replies per second, 50 of 50 look-ups get their reply, against 1 before.

The fix of [K25](K25-unbounded-floods.md) stays: a reflector starts no provisional flow, so it cannot move to `packets_per_second`. For the same reason
the hint needs the header of a query. A hint for every packet to a reflector port would also follow a game's answers to a reflection.

**Cost:** At those ports a reflection below `flows_per_second` passes whole, as in release 0.1.0. A larger one gets that budget until its load
is measured: about 1,200 more packets of a flood of 1,500 per second, and 700 of one of 2,500.

**Still open:** Each packet needs a token, and a filter takes its own load for an equal share of the site's. So a flow above `flows_per_second`
(at most 2,048) divided by the number of filters counts as a flood. A client at a reflector port below 1024 keeps the sixteenth, which
`FirstPackets.FromAReflectorGetASixteenthWithoutContention` requires for port 123.

**Test:** `ReflectorPorts.PlayerAtAReflectorPortLosesNothingWithoutAFlood`, `OfANatOrOfRepliesToANarrowRangeGetASixteenthOnlyAboveTheBudget` and
`ExpectedReply.LookupFromANarrowServiceExpectsItsReply` fail without the fix. The last one sent the byte 01 as its look-up, and now sends DNS queries;
`FollowsNoAnswerOfANarrowServiceToAReflector` requires that this byte makes no hint. `ReflectorPorts.OfANatLeaveTheBudgetOfTheSiteToFirstAttempts`
guards joins. `KnownDatagramIssues.FastFlowAtAReflectorPortLosesNothingWithoutAFlood` is expected to fail.
