# A server's DNS look-ups used up the weak quota of its players (open at high rates)

**Found by:** a model tester (players). Release 1fad856 has it too.

**Symptom:** At `udp/*`, 900 look-ups with two queries on one socket, as glibc sends them, made 750 weak sessions. Only 250 of 300 players then got one.
About 6 look-ups per second keep the quota full. No packet was lost.

**Cause:** Two different replies are an exchange, and the look-up's ephemeral port belongs to the players' service.

**Fix:** At a service of more than 4,096 ports, an exchange with a reflector port counts only once its first remote packet is 1 s old. In the tester's
case all 300 players get sessions, and 11 look-ups do.

**Cost:** A client to which a NAT assigns one of the 19 reflector ports gets its weak session with its first packet after that second.

**Test:** `Confirmer.GivesNoSessionToALookupWithTwoQueriesOnOneSocket` failed before the fix. `GivesAClientAtAReflectorPortASessionAfterOneSecond`
guards such clients.

**Still open:** Two look-ups that draw the same port within the evidence's lifetime of 150 s look like one slow flow. With Linux's 28,232 ports, that
should fill the quota from about 35 look-ups per second to one resolver (calculated, not run).
`KnownConfirmerIssues.LookupsThatReuseAPortGetNoSession` is expected to fail. Requiring traffic without a pause was considered and not built:
clients at those ports that only send keepalives would never get a session. A separate quota would change the replicated counts of each port.
