# seeds-10: a filter in use got no new sessions while its snapshot's donor was cut off

**Found by:** the simulator, in seed 73122446. bb239c3 has it too. With real processes, a model tester (donors) counted 107 of 165 sessions late without the fix, and none with it.

**Symptom:** `p1-session-missing`. Voter 1 reloads a damaged table, which empties its ring, so its subscriber, filter 4, starts a snapshot from
voter 2. Filter 3 and voter 2 are then cut off. The primary still takes filter 3 for `ready` and establishes a session. Filter 4 is in use and
reaches the primary, but lacks that session after 250 ms.

**Cause:** During a transfer, a node streamed the log from its donor alone. It replaces a silent donor only after 400 ms, and keeps one that answers
but receives no batches itself. A filter that reaches no other filter does not withdraw meanwhile.

**Fix:** `Subscriber::find_substitute_upstream`. While the donor is not current or has been silent for 100 ms, a filter that is not `down` streams
from a current node of the same epoch. The transfer continues, and the digest verifies the result as before. No message changes.

**Rejected without a trial:** A shorter timeout would restart long transfers from [overloaded donors](disks-2-snapshots-restart-after-a-stall.md).
Asking every voter for the log before a snapshot would remove only this seed's trigger.

**Cost:** A batch that arrives from both nodes marks its sessions dirty, so they are resubmitted, as after any restart of the stream during a reload.

**What remains:** By the code, the filter still waits for its transfer if no node of that epoch is current, or if the substitute's ring lacks the
filter's position. No seed has shown either. With trackers of release 0.1.0 and a restart of the primary, 114 of 165 sessions were still up to 4.1 s late
in one real run, against 152 of 164 without the fix. That cause was not confirmed, and no test shows it.

**Tests:** `ServingLoaderTest` and `Campaign.LoadingFilterGetsNewSessionsWithoutItsDonor`.
