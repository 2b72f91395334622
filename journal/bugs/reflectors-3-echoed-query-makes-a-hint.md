# reflectors-3: a server's echo of a spoofed DNS query makes a hint (fixed for floods)

**Found by:** a model tester (reflectors). It is a regression of 932ea10, the fix of [datagrams-1](datagrams-1-reflector-ports-below-the-budget.md).
Release 0.1.0 has neither hints nor a limit for reflector ports.

**Symptom:** An echo server at `udp/50000-52000` got 4,000 DNS queries per second from port 53 of 4,000 addresses. What passed grew by 62 packets per
second each second, to 1,145 after 9 s, because the flows became sessions. Before 932ea10 it reached 96, and with another payload 219. The server's own
look-ups lost nothing. `docs/hints.md` says that an answer to a spoofed packet makes no hint at such a service.

**Cause:** `is_client_socket` takes any outbound payload with the header of a query for the server's own request.

**Attempt:** Undoing that commit's change to the tracker ended the growth, but restored a worse bug, so the hint stays:

| | Flood that passes per second after 9 s | Replies to 100 look-ups |
|---|---|---|
| With the hint | 1,128 | 100 |
| Without it | 225 | 2 |
| With it, and the flood from port 5000 | 4,000 | 100 |

Without the hint, any reflection above the budget stops a server's look-ups from that range. With it, the server must echo, and the attacker gets less through than
from an ordinary port. Real reflectors send replies, whose echo makes no hint.

A tracker cannot compare the query with the inbound packet where it makes the hint, because the two directions may reach different trackers.
Two other designs were rejected. If a filter denied the hint's budget to inbound queries, the hint would still cover other payloads.
If it ignored the hint of a flow that has sent a query, a forged query could suppress the reply to a real look-up.

**Fix:** Above about 85 attempts per second, a filter drops a DNS query from port 53 of an unknown address to another port of such a range.
The server then has nothing to echo. In a rebuilt case, the flood that passed grew to 1,098 packets per second in 9 s without the fix, and stayed at about 70 with it.
All 100 look-ups got their reply. A first version dropped the queries only above the budget, and kept the 627 flows that had passed until then.

**Cost:** At that load, a DNS server at another port than 53 in such a range gets no queries from port 53 of unknown addresses. A service of a single port does.

**Still open:** Below that load an echo makes a hint. Those packets would mostly pass without it.

**Test:** `DnsQueryFromPort53.DoesNotReachANarrowRangeInAFlood` fails without the fix, and two more tests of that suite bound it.
`KnownEchoIssues.EchoOfASpoofedDnsQueryMakesNoHint` is still expected to fail.
