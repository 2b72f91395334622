# Busy services are refused sessions from 90% of the table on (open)

**Found by:** a check of release 0.1.0 in `tests/independent`, once a model had [restored](weaker-fault-tests.md) it.

**Symptom:** After `fill_table` and some crashes, 96 probes of new joins were dropped while the table was 90 to 92% full.

**Cause:** The last tenth of the table is shared among the services, so that a flood at one leaves room for the others (K24).

**Fix:** None tried. The sharing cannot tell a popular service from a flooded one. Refused players continue as active flows.
Sessions are never evicted, so a service that may grow until the table is full can take every entry from the others. Any rule that
prevents that refuses it while entries are free; other constants only move the threshold.

**Test:** `FairGrowthTest.BusyServiceGetsSessionsUntilTheTableIsFull`, expected to fail. A run with `fill_table` can fail too.
