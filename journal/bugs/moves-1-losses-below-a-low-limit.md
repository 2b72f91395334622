# moves-1 and moves-2: streams lose packets below a low limit (open)

**Found by:** a model tester (moves), with 8 filters and a limit of 5,000 packets per second. That is the default for fragments, and a fortieth of
the default for weak sessions.

**Symptom:**

| Load | Since a0fc18f | Before it | Release 0.1.0 |
|---|---|---|---|
| moves-1: three steady weak streams, each at 25% of the limit | 12 to 78 of 77,000 packets lost | 0 | Half |
| moves-1: three such streams of fragments, through 20 rehashes | 135 to 1,648 | 108 to 141, and once 5,716 | Not run |
| moves-2: 7% of the weak limit at each filter, and 28% more at one | 4 to 20% | 0.1 to 15% | 27% |

At a limit of 20,000, moves-2 lost up to 1.6%. In simulation with 16 filters it loses 29% at 5,000, and nothing at the default weak limit.

**Cause (inferred):** One measurement of 100 ms holds about two samples at these rates. `update_share` cuts a share to 1.5 times such a measurement, and
noisy samples at several filters can add up to a flood, whose reported peaks then sustain it.

**Fix:** None tried. Reverting a0fc18f would end moves-1, but [floods would pass up to 4.6 times a default limit](limits-1-flood-after-a-moved-stream.md),
and the simulated loss of moves-2 stayed the same. Sampling more often at low limits is the first thing to try.

**Test:** `SteadyStreamsBelowALowLimitLoseNothing`, expected to fail.
