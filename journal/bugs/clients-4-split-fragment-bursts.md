# Bursts of fragments that reach two filters filled the server's reassembly memory

**Found by:** a model tester, on commit f719d86.

**Symptom:** 170 of 960 datagrams of 16,000 bytes arrived, although every fragment reached the server. Another player's then failed too.

**Cause:** Each filter sent its part of a whole burst at once, so over 64 fragments (`ipfrag_max_dist`) came between two of one datagram.

**Fix:** `ReleaseWindow` keeps at most 48 released fragments of a source in flight. The holder acknowledges a release by returning it, which earlier releases
ignore. The window never drops: after 100 ms, or behind 512 KiB, a datagram leaves as before. Relaying fragments to one filter was rejected on paper, because the
soft-state thread would carry their payload.

**Still open:** Each filter has its own window, so simultaneous bursts of one address on flows at different filters can exceed the distance. So can a source that stays above
48 fragments per round trip between the filters. In `observe`, fragments pass as they arrive.

**Test:** `SplitFragments.OfABurstStayWithinTheDistanceThatLinuxReassembles`, `AboveTheRateOfTheWindowAreOnlyDelayed`.

**Cost:** One more notice per split IPv4 fragment, to one filter. A burst takes one round trip between filters per 48 fragments.

The first version also waited for a filter of f719d86, which acknowledges nothing. A model tester found that two windows then overflowed that filter's buffer at 10 MB/s from one address.
A release to a filter that sends no echoes now counts as acknowledged when it is sent (`DoNotWaitForAFilterThatSendsNoEchoes`).
