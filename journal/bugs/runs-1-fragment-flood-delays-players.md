# 400,000 fragments per second delayed players by 160 ms

**Found by:** a model tester (runs).

**Symptom:** `fragment` floods at 4,096 servers gave a p99 delay of 104 to 328 ms, and withdrew filters.

**Cause:** Every first fragment that admission passed entered the buffer without a budget, and an incomplete datagram costs about 4 microseconds in
cache misses. Shedding began only after 65,536 packets of a backlog, which is 160 ms at that rate.

**Fix:** Every datagram from an address without a session is charged before anything is allocated, and refunded if it is complete within 20 ms.
A backlog that grows for 16 ms starts shedding after 8,192 packets. See [the flood costs](../flood-costs.md).

**Test:** `WideFragmentFlood.IsRefusedOnArrival`, `OverloadDetector.ShedsCostlyPacketsBeforeTheyWaitTenMilliseconds`.

**Cost:** Without a session, a filter takes 10,000 incomplete datagrams per second in each part instead of 50,000. During a flood of first fragments,
a fragmented first packet at a flooded server needs its retransmission.
