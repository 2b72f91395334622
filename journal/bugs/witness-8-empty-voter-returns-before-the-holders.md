# A filter ran older rules just after their holders had returned

**Found by:** `p3-no-rollback` in `test_promises_hold[survivors]`, once: a `degraded` filter ran version 17 after it had acknowledged 22. That run's logs were not kept.

**Cause:** A filter and a voter restart with empty disks, beside filters that missed the push. The filter waits for a surviving tracker. When the two holders return,
the empty voter may lead a recovery within milliseconds. It is then a survivor, before it has fetched the rule set. The filter retries its connections to the
holders only every 50 ms. It had been polling for seconds, so it took its discovery for complete, and started the other filters' set.

**Evidence:** The episode alone passed that check 15 times. With the filter's routes to the holders removed until 40 ms after the recovery, it failed in 1 of 20:

| Milliseconds | Event |
|---|---|
| 0 | The last holder starts |
| 33 | The empty voter is the primary of a recovery view |
| 53 | The filter is `degraded`, and runs version 292 after 293 |
| 169 | The empty voter is `ready` |

**Fix:** The 250 ms of discovery begin only once the witnesses answer. A holder that returns with them is heard by then. A restart beside one surviving
tracker takes longer by the time until their first replies. The widened episode then passed that check 20 times, which is weak evidence; the unit test is deterministic.

**Rejected:** Running nothing below the active version of a witness's log. If that content is lost with the quorum, the last filter would stay `down`, against P1.
[Limit 2](checks-6-older-rules-without-a-holder.md) therefore still applies while every holder stays cut off.

**Test:** `RuleWitnessTest.FilterRunsNoOlderRulesWhenAnEmptyVoterReachesTheHoldersFirst`, which fails without the fix. Its first version passed, because
the empty voter fetched the set within 2 ms.
