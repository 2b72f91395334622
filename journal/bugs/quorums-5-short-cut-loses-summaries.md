# quorums-5: a short cut between trackers loses handshakes (fixed for cuts from 20 ms, without a flood)

**Found by:** a model tester (quorums), in the [record check](../record-check-bee88f8.md).

**Symptom:** One tracker is cut off from the other two for about 0.1 s, 12 times. In two runs of about 1,850 joins, 19 and 8 got no session although only those two
received their mirror copies. Without the cuts, every join got one. Release 0.1.0 lost 6 in one run. These clients had no mirrored packet after their handshake;
`docs/profiles.md` says that a flow's later packets replace lost summaries. Unlike in [joins-2](joins-2-copies-at-a-failed-tracker.md), the evidence is still in a running tracker's log.

**Cause:** Summaries are datagrams without acknowledgements, and `SummaryRouter` resends them only when a flow's owner changes. That takes 400 ms of silence.

**Fix:** A tracker marks another as silent when its reply or poll is 15 ms overdue. When the silence ends, each worker resends that owner's summaries
from 200 ms before its detection on. They are marked late and limited by the shortest timeout, as after a change of owners. No message format changes.
In the tester's case, 27 joins failed without the fix, counting those mirrored to the cut-off tracker, and none in two runs with it.
A first version needed 50 ms of silence and sampled it only while it lasted; 11 joins still failed.

**Cost:** A replication thread that is delayed by 15 ms causes a needless resend of about 0.3 s of summaries, except those of strong sessions.

**Still open:** A lost datagram is not resent if no poll is lost with it, or if a one-way cut towards a tracker without a vote lets that tracker's polls pass.
A worker that sheds summaries or creates over 200,000 per second resends none after a silence, because the owner may be silent from overload.
Covering these needs acknowledgements.

**Tests:** `TrackerWorkerTest.SummaryThatAShortCutLosesIsResent` and `HealthTest.TrackerIsBrieflySilentAfterOneLostPoll`.
`KnownSummaryIssues.SummaryThatIsLostWithoutASilenceIsResent` is expected to fail.
