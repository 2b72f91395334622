# At a range of ports, a proxy that answered challenges lost to a spoofed flood

**Found by:** a model tester (limits). It was a regression of the fix of [clients-3](clients-3-promoted-syn-outranks-retries.md).

**Symptom:** With 20 flows per second and filter, and a SYN flood spread over `tcp/25000-26000`, one address made 10 connections per second and
answered every challenge. As few as 62 of 80 connected.

**Cause:** At every service of several ports, its SYNs had the level of a first attempt of weight 0. A spread flood has weight 1, so they led it
by one level, which is a third of a token at that rate.

**Fix:** They take that lower level only while it protects someone: for some seconds after a retry at a flooded port of the service. Otherwise
they have the same level as at a single port. All 80 connect, and so do the 500 retrying clients of clients-3.

**Rejected, on paper:** Deciding by the weight of the SYN's own port would let a host that answers challenges at other ports keep out the retries
at a flooded one. Two more levels would exceed the promised burst, and moving the lower ranks down would merge their weights.

**Cost:** One more budget look-up for such a SYN, and for a retry at a flooded port.

**Test:** `Challenge.AnswersAboveTheAllowanceGoBeforeAFloodAtAllPorts`: 57 of 200 answered SYNs were refused before the fix, and 1 after it.
`Challenge.AnswersAtOtherPortsKeepOutNoRetryAtAFloodedPort` guards the retries.

**Still open:** With a spread flood and retries at a flooded port at once, no level is a whole token from both at a low rate. The retries go
first, because they are many players and the proxy can get an `allow` rule. `AnswersGoBeforeAFloodAtAllPortsBesideRetriesAtAFloodedPort` shows it,
and is marked as expected to fail.
