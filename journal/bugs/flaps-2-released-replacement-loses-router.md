# flaps-2: a drained filter did not return if a replacement of 0.1.0 lost the router

**Found by:** a model tester (flaps).

**Symptom:** One of two filters was drained, and the other, on 0.1.0, lost BFD. The router had no filter until the end of the run, up to
13 s (2 of 2 runs). With both on this version it returned in 0.3 s.

**Cause:** A filter without a routing summary counted as serving every router. One of 0.1.0 reports its routers only to the voters, which
usually run 0.1.0 too and do not pass that on.

**Fix:** Its admin port has `connected_router_count`. While the cluster has a node of 0.1.0 and no summary shows a replacement for some
router, a withdrawn filter reads the other filters' status every 100 ms, or 250 ms once it is drained. If the highest count is below its own at
the withdrawal, or has decreased since, only the summaries count. Beside the program of 0.1.0, with voters of either release, the filter
returned after 0.35 to 0.53 s when drained, stopping, or both (6 of 6 runs; 1 of 6 before, after 1.8 s).

**Rejected:** Signalling `degraded` throughout such a drain. It would change the drained state in every rollback.

**Cost:** A count does not name routers, so in a mixed cluster the restart of a router can end a drain. The filter must reach the other
filters' admin ports, as for a stop without a primary.

**Test:** `ReplacementMonitorTest.ReturnsWhenAReplacementWithWireVersion1LosesOneRouter`, whose fixture now supplies the count as
`DrainController` does, and its variant with voters of wire version 1. No system test runs the program of 0.1.0.
