# A server's DNS look-ups use up the weak quota of its players (open)

**Found by:** a model tester (players). Release 1fad856 has it too.

**Symptom:** At `udp/*`, 900 look-ups with two queries on one socket, as glibc sends them, made 750 weak sessions. Only 250 of 300 players then got one.
About 6 look-ups per second keep the quota full. No packet was lost.

**Cause:** Two different replies are an exchange, and the look-up's ephemeral port belongs to the players' service.

**Tried and undone:** 919420b counted an exchange with a reflector port only after 1 s. All 300 players then got sessions, but real flows
[lost packets](neighbours-1-deferred-session-at-a-reflector-port.md) during a reflection flood, which is worse. It also left look-ups that draw the same
port within the evidence's lifetime of 150 s, which should fill the quota from about 35 per second (calculated, not run).

**Not built:** Requiring traffic without a pause would give no session to clients at those ports that only send keepalives. A separate quota would change
the replicated counts of each port.

**Reduced:** Since the fix of [sockets-5](sockets-5-lookups-fill-the-quota-of-unlisted-ports.md), weak look-ups take only about half of the unreserved quota.

**Tests:** `KnownConfirmerIssues.GivesNoSessionToALookupWithTwoQueriesOnOneSocket` and `LookupsThatReuseAPortGetNoSession` are expected to fail.
