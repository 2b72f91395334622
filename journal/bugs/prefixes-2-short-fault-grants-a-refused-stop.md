# prefixes-2: a refused stop is granted during another node's short fault

**Found by:** a model tester (prefixes), in the fix of [replicas-2](replicas-2-stops-break-a-quorum.md).

**Symptom:** A voter and 2 of 5 filters are stopped, and a third filter's stop is refused. Another filter crashes and restarts after 1 s. The waiting filter exits
meanwhile, and no new flow gets a session after the restart. With 3 filters, a crash or pause of a voter for 7 s does the same. Each case showed in 2 of 2 runs, and
without the fault the stop stays refused. It is no regression: release 0.1.0 never refuses such a stop.

**Cause:** The node repeats its request. `check_stop` grants it whenever the reachable nodes lack an insert quorum, however briefly. Without a primary, `has_replacements` ignores that quorum.

**Fix:** The node remembers a refusal for the insert quorum (`Drain::decide_stop`), until a primary grants the stop with that quorum or the node is resumed. It
recognizes both answers by their text, so no message has a new field. Refusing every stop without an insert quorum was rejected: a site whose filters are off
could then restart no voter.

**Cost:** If the other node never returns, the stop waits until a stopped node does, or until it is forced.

**Still open:** A stop that is first decided while the quorum is already lost is granted, with a warning in the log. Drained nodes count for the quorum, so
killing them instead of stopping them can lose it, as any crash can.

**Tests:** `RefusedStopTest`. `StopThatBeginsDuringAFilterRestartKeepsTheInsertQuorum` shows the open case, and is expected to fail.
