# The log's window took distance for a queue

**Found by:** a model tester, with three sites and one dead voter, and on 20 machines with 10 to 22 ms between nodes.

**Symptom:** The log took 15,000 to 40,000 changes per second with idle cores and links. Sessions were up to 5 s late, and ticks stopped.
Conversely, once no filter had been `ready` for 1 s, nothing limited the log, although the routers used those filters.

**Cause:** The window shrank whenever a filter's report took 45 ms, which does not shorten a path. It counted only `ready` filters.

**Fix:** Each filter has a `DelayWindow` that subtracts its path's measured base delay. Without a `ready` filter, the window and the gate count the
filters in use. See [flow control](../flow-control.md).

**Test:** `FlowControlTest` in `tests/unit/replication/flow_control_test.cpp`.

**Cost:** One queue of segments per filter on the primary.
