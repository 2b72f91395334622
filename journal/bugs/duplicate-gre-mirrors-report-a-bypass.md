# `status` reports a bypass if two switches mirror the same packets by GRE

**Found by** a model tester. A regression of 74325bce; 503db637 passes.

**Symptom.** Two switches on one path mirror to two trackers, and every packet passes a filter. `status` says that at least 42% bypassed the filters. 3 of 3 runs; with one
source address for both copies, it says that players are protected. The manual excludes duplicates only for VXLAN mirrors.

**Cause.** `PrefixCounts::count_mirrored_min` sums the senders. The counts do not show whether two mirrors are disjoint.
