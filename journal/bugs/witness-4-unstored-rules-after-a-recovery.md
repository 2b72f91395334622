# witness-4: filters went back from a set that the voters could not store, and reads denied that set

**Found by:** a model tester (witness), in the fix of [faults-11](faults-11-full-disk-recovery.md).

**Symptom:** The voters' disks were full, a block got 503, and the voters restarted. The filters then ran the block, while
`seawall rules blocks` said that none was active. After all filters had lost their disks, they were `ready` with the older version.

**Cause:** A voter's reply named only the versions of the nodes that it heard at that moment, so the number fell when the filters died.
A read compared the node's set only with the log's active version.

**Fix:** The number no longer falls while the voter runs. `PeerTable::find_site_rule_version` gives it to both the filter's minimum and the
reads. It also counts once a later pending set has replaced the one that ran.

**Cost:** While a filter has run a set that too few nodes can store, reads of the current rules get 503 at every node, with that cause.
`rules show VERSION` still works.

**Rejected:** Answering with the pending set would report it as durable, and be wrong for filters that still run the active one.

**Test:** `LastHolderTest.FiltersKeepAnUnstoredSetAfterAllLoseTheirDisks` and `test_tracker_does_not_deny_a_block_that_a_filter_runs`. The
first needs slow disks at the filters: one that stores the set before it runs any takes its minimum from there.
