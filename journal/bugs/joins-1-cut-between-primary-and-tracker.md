# joins-1: a cut between the primary and another tracker lost half of the joins

**Found by:** a model tester (core), as joins near tracker faults that were late or got no session. A model developer traced each
failed join to the trackers that had received its mirror copies.

**Symptom:** For 2.2 s after the link was cut, about half of all handshakes made no session, although every tracker was `ready` and a
quorum ran. Two cuts lost 193 joins at 100 joins per second. Flows that kept sending got a session later.

**Cause:** The cut-off tracker follows the log through a backup, so it stays `ready`, and in the mirror, until the primary declares it lost.
Meanwhile it chose the flows' owners from its own or a backup's list, and the others from the primary's. The two directions of a
handshake went to different owners, or over the cut link. The primary excluded other trackers with a broken link, but never itself.

**Fix:** Both ends of the link notice that another voter names a tracker which they do not hear. After 400 ms both leave the flows to the
trackers in between, and the existing resend delivers the earlier summaries. No message changes.

**Cost:** Joins in the first 0.5 s wait until then. With three trackers, one owns every flow for up to 3 s, as it already did during a cut
between the backups. A tracker of release 0.1.0 at either end still loses these joins.

A first version let the cut-off tracker keep every owner that it heard. Two cut-off trackers then chose each other, unlike the primary.
Taking the tracker out of the mirror at once was not built: it would still lose the handshakes that it had received until then.

**Test:** `PrimaryAndATrackerThatCannotHearEachOtherOwnNoFlows` in `tests/unit/replication/health_test.cpp`.
