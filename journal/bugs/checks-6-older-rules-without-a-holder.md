# A filter without its disk runs older rules while every holder is cut off (open)

**Found by:** a check of release 0.1.0 in `tests/independent`, once a model had [restored](weaker-fault-tests.md) it.

**Symptom:** A filter acknowledges version 3 and restarts with an empty disk. It reaches only a tracker and a filter that missed that push, and runs version 2.

**Cause:** Nothing within its reach knows of version 3.

**Fix:** None is possible without another loss: the filter cannot tell this from the rejoin beside one tracker that P1 demands.

**Test:** `KnownRuleIssues.FilterWithAnEmptyDiskRunsNoOlderRulesWhileEveryHolderIsCutOff`, expected to fail. A long random run can fail `p3-no-rollback`.

**Why each alternative breaks a promise:** take a second history without the push, in which the four cut-off nodes have died. The three
remaining nodes have the same disks and receive the same messages, so they act alike in both. The scenario `single-survivor` is that history.
These alternatives were examined, and none was built:

| Alternative | What it breaks |
|---|---|
| Stay `down` until the answering nodes include one of every activation quorum | "With one tracker left, filters can restart from that tracker". `single-survivor` would wait without end. |
| Stay `down` only while another filter is in use | The same, and one filter carries the site. The rollback still occurs when that one fails. |
| Activate a set only once every tracker knows its number, or every filter does | A push would fail with one tracker and one filter dead, although two voters and most filters have synced it |
| Forward without rules | P6: `block` rules would not apply |
