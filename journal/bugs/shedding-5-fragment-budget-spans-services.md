# Complete fragmented datagrams at one service blocked fragmented joins at another

**Found by:** a model tester (shedding).

**Symptom:** During 20,000 fragments per second of complete datagrams, fragmented first datagrams at the server's other service were dropped as
`fragment_budget`. f719d86 does the same.

**Cause:** `fragment_packets_per_second` is one budget for a server, and a flood that repeats its flows outranked every first attempt.

**Fix:** The datagrams of a service that gets under 10 per second rank above retries, and below addresses with a session. The budget is unchanged.

**Test:** `RepeatedFragmentFlood.OfCompleteDatagramsLeavesOtherServices`.

**Cost:** 128 KiB per worker, and one look-up of the service for each complete datagram without a session. It was not measured.
