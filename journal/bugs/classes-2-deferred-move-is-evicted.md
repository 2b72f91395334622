# A deferred move to a shorter class was lost during an upgrade

**Found by:** a model tester (classes), in the fix of [witness-2](witness-2-lost-rule-set-leaves-a-short-class.md).

**Symptom:** Under a primary of release 0.1.0, a service got a shorter class, and five more changes of class followed. After the primary's
upgrade, 50 of 50 sessions kept the longer class.

**Cause:** A voter evicts its oldest rule set once a scan has used it. A scan that could only refresh sessions counted as such a use.

**Fix:** Only a scan that can move sessions counts.

**Cost:** A model tester (removals) showed that a second deferred move is now lost instead, if three more class changes follow it.
As [before](witness-3-late-scan-shortens-an-import.md), a session keeps the longer class if only an evicted set shows its move.

**Test:** `KeepsADeferredMoveThroughLaterClassChanges`.
