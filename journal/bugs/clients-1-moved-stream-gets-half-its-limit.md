# A stream that moved to another filter got half of its limit

**Found by:** a model tester (clients).

**Symptom:** A weak session, or an allowed stream of fragments, sends at 85% of its limit through 3 filters. After a drain it lost up to
371 packets of 4,250 per second, after the filter's return 2,581 to 3,644, and in a rolling upgrade about 2,800. When the router moved it
every 1.5 s, it lost up to 53%.

**Cause:** A filter reported the peak of its demand, which halves in 1.35 s. The stream's new filter subtracted that from its own share, although
the traffic was gone. A drained filter sent no more reports, so its last one counted for 0.5 s. The peak of a sampled rate is also far
above its mean: two steady streams of fragments at 36% and 60% of the limit lost 5% in a unit test.

**Fix:** A filter reports its latest measurement, and measures just before a report. It reports the peak only after the demand of the whole
site has exceeded twice the limit, which a stream that counts at two filters does not. A filter that stops serving sends an empty report. The format
is unchanged. The cases above lose no packet, with 2 filters or 3.

**Rejected:** Without any peak, pulses at 8 filters passed twice the limit. On paper: an average of the demand keeps the old filter's part for
longer than the new one's burst of 0.25 s lasts.

**Cost:** Traffic between the limit and twice the limit is divided less exactly. In 900 simulated patterns of pulses and rotation
at 2 to 16 filters, the highest rate that changed was 1.18 times the limit, from 0.95. The promised bound is twice the limit.

**Test:** `LimitSharesTest` in `tests/unit/filter/limit_shares_test.cpp`.

**Still open:** `KnownLimitShareIssues` shows the first two cases, and is marked as expected to fail.

- The old filter needs 100 to 200 ms to notice that the stream has left, and each filter that it left in the last seconds keeps 1/32 of the limit.
  With 8 filters and 85% of the limit, real processes lost up to 20 packets in an upgrade. In simulation, a move cost up to 0.25 s of a stream at
  95%, and with 16 filters up to 21 ms of one at 70%. Ignoring the busiest peer for the first 200 ms was rejected on paper: the start of a flood
  at two filters would then pass over twice the limit in a second.
- A crashed filter counts as using its equal share for 4 s, because it may only be cut off. A stream that needs more than the rest loses the excess.
- For some seconds after a flood at the same limit, the peaks apply as before.
