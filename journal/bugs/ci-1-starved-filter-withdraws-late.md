# A starved filter queued over 1 s of packets before it withdrew

**Found by:** a model tester (ci), in `test_slow_filter_withdraws_before_it_loses_packets`.

**Symptom:** Packets of sessions were over 1 s late, although no socket overflowed.

**Cause:** The filter withdrew when its oldest packet was 100 ms old. A worker that reads a tenth of its arrivals has by then queued 1 s of work.

**Fix:** `DrainMeter` measures the drain ratio. A starved worker reports how long a new packet will wait, and sheds at its last levels at once.
See [withdrawals](../withdrawals.md#the-drain-ratio), also for what remains.

**Test:** `OverloadDetector.ExpectsTheWaitOfANewPacketFromTheDrainRatio` and the three tests around it. The system test is unchanged, and is a
non-strict expected failure: on two busy cores its longest delay is still 1 s.

**Cost:** A worker that reads under 30% of its packets for 16 ms can now withdraw its filter at an age of 20 ms.
