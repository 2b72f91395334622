# A server's total bursts again after it was below its rate

**Found by:** `test_promises_hold[catch_up]`, once, on a busy machine.

**Symptom:** `p6-server-total` counted 123 flows above rate × (T + 1) at 200 per second, 2 s after the quorum had returned.

**Cause:** The quorum played no part. While two trackers restarted, the test's senders fell behind for 3 s: the players' traffic fell to a quarter,
every budget admitted less than its rate, and the latency stayed below 13 ms. The router did not stall, so no stall was recorded.
The buckets refilled, and the flood [began again](checks-4-initial-bursts.md). The total slows its services only from 1 s of debt on, and each then
still has part of its own burst. The excess is real, and the check is right.

Without any fault of a node, seven delays of the flood's sender for 0.5 to 3 s gave 45 violations of up to 136 flows. A run without the delays had none.
One excess of 41 came 5 s after a burst, while the other budgets admitted their full rate: the services had stayed at half of the total for 4 s,
which emptied its debt, and then sped up together.

Nine violations of the same check in a run of `stop_all_nodes` (seed 7351) look alike, but its record was not kept.

**Fix:** A [ceiling for the total](../budget-bursts.md). Lower thresholds alone had failed:

| The total slows a service | Flows in 0.5 s, bound 304 | Real processes, with the delays |
|---|---|---|
| From 1 s of debt | 378 | 45 violations, up to 136 |
| From 0.5 s | 294 | 19 violations, up to 80. `AdmitNothingAtZeroAndRecoverWhenRaised` fails too. |
| Once its debt exceeds the service's own | 294 | Not run |

No threshold suffices for many services. Each may take its first 64 attempts, because a quiet service keeps its whole budget, and four of those exceed 200.

**Test:** `ServerTotalHoldsWhenAFloodResumes`. Until the fix, pytest reported an expected failure only
if the run is valid, has no other violation, and each excess is within both 1 s of the rate and the tokens that the preceding 5 s left unused.
The flood must also have paused in the preceding 7 s: for 0.5 s, the packet budgets admitted under 80% of the shares of the filters in use.

Unused tokens alone proved no pause, because a steady flood always leaves some. That version excused all 30 bursts of 250 flows that were added to the record
of a steady run, and this one excuses none. It still covers the 8 violations of the first record, and all 20 of a new run with the delays.

**Cost:** None in the product.
