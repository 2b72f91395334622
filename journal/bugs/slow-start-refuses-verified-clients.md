# The slow start refused clients that had answered a challenge

**Found by:** `p4-challenge-admits-client` of `tests/independent`, in a CI run of 44d955f and in one of two repeats.

**Symptom:** A kernel client answered its challenge, and its next SYN was dropped. The three cases with no delay in their record were 0.4, 0.6 and 1.0 s
after the filter had rejoined or resumed.

**Cause (inferred):** The [slow start](checks-4-initial-bursts.md) narrowed the gaps between the ranks' tolerances and doubled each token's cost. At a share of 50
per second, a few tokens of the lower ranks' reserves then exceeded the tolerance of verified clients.

**Fix:** The slow start is reverted. This was its second regression, and the burst that it repaid refuses no player.

**Test:** `test_promises_hold[cut_filters]` and `[no_quorum]`, unchanged.
