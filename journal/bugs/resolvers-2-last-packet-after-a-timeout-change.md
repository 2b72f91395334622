# resolvers-2: After a timeout change, the history misses a packet that only a crashed node saw (partly fixed)

**Found by:** a model tester (resolvers). It is a remainder of [tallies-2](tallies-2-last-packet-at-a-crashed-node.md), and occurs without that fix too.

**Symptom:** A push shortened the timeout from 12 s to 3 s. About 11 s later, a filter without a quorum forwarded a packet and crashed. The expired session's
`LAST PACKET BETWEEN` ended 6.3 and 6.9 s before that packet in 2 of 2 runs. It was right without the push, and without the faults.

If a push instead raised the timeout to 24 s after the crash, the live session's range ended 6 s early for about 24 s, and was right from then on.

**Cause:** `find_last_activity_max` subtracts the longer of the two timeouts from the expiry, but a packet after a decrease is held only for the shorter one.
After an increase, the horizon lags by less than the new timeout, which hides the hold.

**Fix:** Once it detects a delay, it subtracts the current timeout. That can only move the end of a range later.
The expired session's range now ends 4.0 and 4.5 s after the packet.

**Cost:** A range is wider by the difference of the timeouts if a hold follows a decrease.

**Limits:** The increase is still open, because the history records no holds, and the horizons do not show that one.
After the decrease, the live session's range still ends early for about 6 s after the crash. From reading, a hold also goes undetected
if it delays the expiry by less than the difference of the timeouts, for a session that was last refreshed before a decrease applied.

**Tests:** `test_range_contains_an_unreported_packet_after_a_timeout_decrease` and `RangeEndsOneNewTimeoutBeforeADelayedExpiryAfterADecrease`.
`LiveRangeStaysOpenAfterATimeoutIncreaseDuringAHold` is expected to fail.
