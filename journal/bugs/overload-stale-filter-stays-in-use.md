# A filter that was 10 s behind stayed in use

**Found by:** a model tester, and a review.

**Symptom:** With slow links, a filter lacked 95,000 sessions beside two complete ones, and dropped their packets once no filter was `ready`. The lab excused that as `unreachable_holder`.

**Cause:** Only a reply within 100 ms counted as evidence of a better filter, and each change of upstream made one more connection late. In a large site, the
filter with the highest id polled only trackers. The checker took a slow link for a cut one.

**Fix:** See [late evidence](../late-evidence.md). A filter polls filters first. The checker counts a slow link as a path after 1 s and two round trips.

**Test:** `OverloadedFilterTest.*WithoutQueries*`, `WithdrawsForALateFilterThatAVoterNamesAsInUse`, `RarelyChangesItsUpstreamWhileEveryLinkIsSlow`,
`FilterWithTheHighestIdPollsOtherFiltersBeforeTrackers`, `ASlowLinkExcusesOnlyTheSessionsThatMayStillBeOnTheirWay`.

**Cost:** Without a router that forwards queries, such a filter returns one of its round trips after the others fail.
