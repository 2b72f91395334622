# datagrams-1: real traffic from a reflector port is dropped far below the budget (open)

**Found by:** a model tester (datagrams). It came with ranked admission (a271927); release 0.1.0 lost nothing in these cases.

**Symptom:** With the default limits, 3 filters and a round trip of 80 ms:

| Traffic | Received |
|---|---|
| A player at NAT port 11211 sends 50 packets per second to a `quic` service in mid-stream, and waits 10 s for a repair | 464 of 750; 176 with 16 filters |
| A join from that port starts with 6 packets at once, with 16 filters | 3 of 6 |
| A server makes 80 DNS look-ups per second from ports of its service `udp/50000-52000` | 252 of 300 replies |
| It makes 5 per second, and that service also gets 400 NTP replies per second | 4 of 25 replies |

Port 11212 loses nothing, and neither do 80 look-ups per second from unlisted ports.

**Cause:** `FlowAdmission::restricts_invalid_packet` holds such packets to a sixteenth of `flows_per_second` even without contention, and
`record_admission` starts no provisional flow for them. One flow thus gets 62 packets per second, divided by the number of filters.
`is_client_socket` expects no reply at a service of up to 4,096 ports.

**Fix:** None was tried. `FirstPackets.FromAReflectorGetASixteenthWithoutContention` requires the restriction.

**Test:** `KnownDatagramIssues.PlayerAtAReflectorPortLosesNothingWithoutAFlood` is expected to fail. So is
`KnownReplyIssues.LookupFromANarrowServiceExpectsItsReply`, which shows the missing hint for a DNS reply.
