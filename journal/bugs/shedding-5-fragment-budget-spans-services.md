# Complete fragmented datagrams at one service block fragmented joins at another (open)

**Found by:** a model tester (shedding).

**Symptom:** During 20,000 fragments per second of complete datagrams, fragmented first datagrams at the server's other service are dropped as
`fragment_budget`. f719d86 does the same.

**Cause:** `fragment_packets_per_second` is one budget for a server, whatever the port of the first fragment.

**Fix:** None yet. `Filter::charge_group` knows the port, so admission could reserve a part of the budget for quiet services.

**Test:** `RepeatedFragmentFlood.OfCompleteDatagramsLeavesOtherServices`, expected to fail.
