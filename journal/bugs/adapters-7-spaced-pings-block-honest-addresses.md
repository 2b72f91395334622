# adapters-7: server-list pings that are not simultaneous block honest addresses (partly fixed)

**Found by:** a model tester, on commit 503db637.

**Symptom:** 1,000 addresses made 4 logins per second at random, 80% of the `minecraft` rate. Each refreshed 8 entries every 10 s on average, 50 ms apart. With
tracker faults, most runs of 30 s blocked 1 or 2 addresses. One seed blocked the same 2 addresses without any fault, in 3 of 3 runs. With a refresh every 30 s,
none was blocked in 12 runs of 15 to 20 s.

**Cause:** During a pause, `SourceLimiter::add_refused_flow` charges each refused ping as a whole login, and it counts towards the 15 spaced flows. Only those
within 5 ms are merged, and `NeverBlocksRandomArrivalsAtFourFifthsOfTheRate` has only simultaneous pings (read, not confirmed).

**Fix:** A source that has kept the permitted pace once needs 30 spaced flows instead of 15. Of 10,000 simulated new addresses, 3 are blocked instead of 23.
With 30 for all sources none is, but a bot at 20 logins per second is then blocked after 1.75 s, and four tests against bots fail.

**Test:** `NeverBlocksRandomArrivalsBesideSpacedStatusRequests` bounds the blocks, and its check for none is expected to fail.
