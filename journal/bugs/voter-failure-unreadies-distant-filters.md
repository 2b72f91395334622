# A voter's stop or failure took other filters out of `ready` between sites

**Found by:** a model tester, with `tests/independent/run --sites`.

**Symptom:** Filters left `ready` for 5 to 65 ms within 0.3 s of a voter's exit, often both of a site. On the simulated clock, with 60 ms between all sites, it lasted up to 436 ms.

**Cause:** A lease of 120 ms must cover the wait for a poll, the round trip to the second voter, and the time until the batches that it names have arrived. Five things used up the rest.

| Cause | Fix |
|---|---|
| A change of upstream ended the old stream at once, and the new one began a round trip later | The old stream stays until the new upstream has answered |
| A silent upstream was noticed 30 ms after a distant reply had shown the lag | After one missed reply, the node streams from another voter too |
| A node stayed for 1.5 s with a distant voter that had become the primary, which streams a batch a round trip later than a backup. A new upstream was judged before its first batch could arrive. | It leaves a distant primary after 100 ms, and allows a new upstream its link's delay |
| A primary's last batches reached only one backup | That backup sends them to the other without a request |
| Polls were 20 ms apart | 10 ms while some site is over 40 ms away |

A site's filters also waited for each other after a short lapse, as if the site were starting, which added a round trip.

Longest time out of `ready` in ms on the simulated clock, over three start phases, each voter, and with and without further trackers:

| Round trips | Fault | Before | The first three fixes | Also 10 ms polls only while the quorum is distant | All five |
|---|---|---|---|---|---|
| 10, 30 and 59 ms | A voter is killed, falls silent or stops | 18 | 11 | 11 | 0 |
| 60 ms each | A voter stops | 38 | 0 | 0 | 0 |
| | A backup is killed or falls silent | 49 | 15 | 0 | 0 |
| | The primary is killed or falls silent | 436 | 59 | 86 | 76 |

Polling sooner only while the quorum is distant is too late for a failure, because the quorum is near until then. The first row of "Before" for kills includes a fault of the
measurement, which delivered a message after its connection had closed.

**Test:** `ReadinessTest.*Leaves*Ready*`.

**Cost:** Twice the polls and replies on nodes with a distant site. The log crosses a link a second time for a round trip at each change, and while an upstream is silent.

**What remains:** The filters at the primary's own site lack the commits of the last round trip when it fails, and need another round trip to fetch them. With both other sites
60 ms away that outlasts the lease. Only a permanent second stream would help, which doubles the log on those links. `FailureOfThePrimaryLeavesEveryFilterReadyAtDistantSites` is expected to fail.
