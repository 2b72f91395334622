# The history omitted kicks and feeds, and blamed a port rule for every packet

**Found by:** a model tester (operator-4 and field-7).

**Symptom:** After 16 edits, `sessions history --client` listed no block for a kick or a feed update, or never ended it. A rule for three source ports "dropped every packet".

**Cause:** Kicks and feeds came from the stored rule sets, which omit frequent edits. The description ignored the conditions that the query left open.

**Fix:** A kick is recorded like any timed block; the stored sets still supply those without events. Every set with other lists is stored. The description names the open protocols and ports.

**Test:** `ListsAKickOnceFromItsEventsOrElseFromTheStoredSets`, `SetWithOtherListsIsStoredAlthoughEditsHaveSpentTheBudget` and `NamesThePortsAndTheProtocolThatTheQueryLeavesOpen`.

**Cost:** A history file per feed update, and a hash of the lists per compiled set. After a rollback, an earlier release lists a recorded kick without its source port.
