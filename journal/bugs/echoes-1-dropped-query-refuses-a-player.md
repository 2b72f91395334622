# echoes-1: a dropped DNS query refuses a player's first packet

**Found by:** a model tester (echoes), with real processes and default limits. It is a regression of f4ee2df, the fix of
[reflectors-3](reflectors-3-echoed-query-makes-a-hint.md). Release 0.1.0 passes.

**Symptom:** One port of `udp/50000-52000` gets 850 DNS queries per second from port 53, which is below its budget. Each filter also gets
330,000 packets per second for a closed port. Of 50 players from port 1900, 36 and 38 got an answer to their first packet, and all to their next two.
Without f4ee2df, the queries or the other flood, all packets were answered. Players from an ordinary port lost nothing.

**Cause:** Above 250,000 attempts per second, a worker stores the drop of a query in its `RefusalCache`. The entry applies to
first attempts from every reflector port, although the budget still has tokens for them.

**Fix:** `FlowAdmission::admit_packet` caches the drop of a forged look-up only if `is_load_above_rate`.
In a rerun of the case, all 50 players got every answer.

**Test:** `RefusalCache.DroppedDnsQueryRefusesNoPlayerBelowTheBudget`.
