# flaps-2: a drained filter does not return if a replacement of 0.1.0 loses the router

Found by a model tester (flaps).

## How it showed

One of two filters was drained, and the other, on 0.1.0, lost BFD. The router had no filter until the end of the run, up to 13 s (2 of 2 runs). With both on this version it returned in 0.3 s.

## Cause

`find_served_routers` counts a filter without a routing summary as serving every router.

## Fix and test

Open. No fix was tried, for lack of time. The cause is from reading the code.

Expected to fail: `ReplacementMonitorTest.ReturnsWhenAReplacementWithWireVersion1LosesOneRouter`.
