# A filter's restart lost traffic history

**Found by** a model tester (tenants-7).

**How it showed.** Each restart lost up to 250 ms of every server's series. With the voters down for 30 s, it lost all but the last 10 s.

**Cause.** The first read with a rule set compared each owner with that of no set. A stop saved two slices, not the backlog.

**Fix.** Only a previous set that exists must agree, and a stop saves every slice with traffic.

**Tests.** `TrafficRecorderTest.CountsTheFirstPacketsOfAProcessForTheirServer` and `NextProcessServesTheWholeBacklog`.

**Cost.** A stop writes up to 29 MB with traffic at 45,000 servers.
