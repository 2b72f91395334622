# `status` missed a bypass beside GRE mirrors at two trackers (open for the alert)

**Found by:** a model tester (operator-6).

**Symptom:** Half of the packets skipped the filters, and `status` said "Players are protected."

**Cause:** GRE copies counted as tapped, and of those only the largest count of one tracker was used.

**Fix:** A sample records the sender of its copy. The comparison takes the largest count per sender, and sums the senders. Summing all GRE copies was rejected, because one switch may send
the same copy to two trackers. `SeawallFiltersBypassed` and the uplink load still use the busiest tracker.

**Test:** `PrefixTrafficTest.SumsTheGreMirrorsOfTwoSwitchesButNotTwoCopiesOfOne`.

**Cost:** 16 bytes per sample, and the optional status field `inner_tapped`.
