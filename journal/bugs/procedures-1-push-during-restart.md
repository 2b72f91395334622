# procedures-1: A push during a restart of the site erased every edit

**Found by:** a model tester (operator's tools).

**Symptom:** A client retried a push while all nodes restarted. It succeeded, and none of 45,000 imported servers remained.

**Cause:** A push counted as the cluster's first, which is not merged, if no node ran a rule set. That also holds while the
nodes compile the sets from their disks.

**Fix:** A push is the first only if no node stores or runs a set. If the cluster has accepted a set, every node must also
be reachable, because only then is that set known to be lost. The primary's compare-and-swap covers an outdated view. The
primary's offer of the initial file already looked at the disks.

**Cost:** Such a push gets 503 until its node runs the stored set. After the loss of every copy, a push needs a voter that
reaches all nodes.

**Test:** `test_a_push_during_a_site_restart_keeps_the_inventory`.
