# A flood after a moved stream passed over twice its limit

**Found by:** a model tester (limits). It was a regression of the fix of [clients-1](clients-1-moved-stream-gets-half-its-limit.md).

**Symptom:** A stream of fragments at 80% of its limit visited each of 8 filters, and then a flood began at all of them. Up to 2.48 times
the limit passed in one second. The promised bound is twice the limit.

**Cause:** Each filter that the stream had left reported 1/32, and took all that the others left: 78% of the limit. A burst is a fixed
time of the share, so the flood got that burst eight times.

**Fix:** A busy filter holds 1.5 times its demand, or its part of the unused rest, or its equal share, whichever is most, and never more
than before. If its traffic runs 50 ms ahead of that reduced share, it reports at once and gets the full share, as for a new limit. A filter
that is the only busy one keeps the whole limit. The format is unchanged. In simulation at 2 to 16 filters, the highest rate of such floods
fell from 4.7 times the limit to 1.64.

**Failed:** Reducing only the shares of filters below their equal share left 2.3 times the limit when half of the filters were just above it.
Letting a single sample count as growth made steady streams of fragments lose packets.

**Cost:** More early reports, within their existing rate limit. While several filters are busy for a limit, each has a smaller burst.

**Test:** `FloodAfterAMovedStreamStaysBelowTwiceTheLimit`, which measured up to 4.6 times the limit before the fix.
`StreamThatReturnsToAFilterLosesNothing` and `StreamWithPausesKeepsItsBurst` guard against the opposite mistake.

**Still open:** With and without this fix, up to 4 of 48 simulated moves of fragments at 80% to 85% of the default limit lose packets, about 0.1 s
of the stream each. The likely cause, not confirmed: above a limit of 1,000 per second fragments are sampled, and noisy samples at both filters add up to a flood.
Weak sessions under a limit lowered to 5,000 packets per second also lose the same with and without it: at 8 filters in 12 to 29 of 160 moves.
At that limit, 16 flooding sessions at 16 filters passed 2.4 to 2.6 times the limit in their first second, and 2.4 to 4.2 before the fix. The likely cause,
not confirmed, is the documented delay of a session's cap: a tenth of a second of its rate, and 64 packets. A second simulation, with 1,400-byte packets, measured at most 1.4 times the limit, so this is a lead.

Real processes may lose more than the simulation shows. With 8 filters, a limit of 5,000 and streams at 85%, one run of a drain, five moves and an upgrade lost 2,414 weak
packets and 1,633 fragments with this fix, and one run without it 86 and 33. Other runs were on an overloaded machine. With 3 filters nothing was lost.
The fix stays, because twice the limit is a promised bound, and the loss near the limit is a known issue.
