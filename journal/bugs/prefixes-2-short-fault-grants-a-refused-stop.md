# prefixes-2: a refused stop is granted during another node's short fault (open)

**Found by:** a model tester (prefixes), in the fix of [replicas-2](replicas-2-stops-break-a-quorum.md).

**Symptom:** A voter and 2 of 5 filters are stopped, and a third filter's stop is refused. Another filter crashes and restarts after 1 s. The waiting filter exits
meanwhile, and no new flow gets a session after the restart. With 3 filters, a crash or pause of a voter for 7 s does the same. Each case showed in 2 of 2 runs, and
without the fault the stop stays refused. It is no regression: release 0.1.0 never refuses such a stop.

**Cause:** The node repeats its request. `check_stop` grants it whenever the reachable nodes lack an insert quorum, however briefly. Without a primary, `has_replacements` ignores that quorum.

**Not fixed:** No fix has been tried. A stop that was refused for the insert quorum could wait until that quorum exists without the node.

**Test:** `KnownStopIssues.RefusedStopStaysRefusedWhileAnotherFilterRestarts` is expected to fail.
