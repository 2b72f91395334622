# Busy services are refused sessions from 90% of the table on (open)

**Found by:** a check of release 0.1.0 in `tests/independent`, once a model had [restored](weaker-fault-tests.md) it.

**Symptom:** After `fill_table` and some crashes, 96 probes of new joins were dropped while the table was 90 to 92% full.

**Cause:** The last tenth of the table is shared among the services, so that a flood at one leaves room for the others (K24).

**Attempt:** Larger shares (`experiments/open_packet_bugs.patch`). In a table of 102,400 at 90%, a service asks for 100 weak sessions. Then
200 services are flooded, and another one asks for 100.

| Share of the free entries | Sessions before the floods | After them |
|---|---|---|
| 1/1024, as now | 10 | 9 |
| 1/64 | 100 | 7 |
| 1/16 | 100 | 0 |
| All | 100 | 0 |

A share of 1/64 passes the test, but takes sessions from unflooded services, and still refuses a service that asks for over 160.

**Second attempt:** Weak sessions get the 8 extra sessions per address too (`experiments/open_fragment_bugs.patch`). That passes the test. But blind floods
at six services then take the table to 95%, and an unflooded service gets 5 of 100 strong sessions instead of all.

**Why no fix is possible:** A flood can make the same weak sessions as a popular service, and sessions are never evicted. If a service may
grow until the table is full, a flood at it takes every entry from the others, which P4 forbids. Any rule that prevents that refuses it while entries
are free, which P4 allows. Refused players continue as active flows.

**Test:** `FairGrowthTest.BusyServiceGetsSessionsUntilTheTableIsFull`, expected to fail. A run with `fill_table` can fail too.
