# handshakes-1: a warm restart deleted a filter's extra sessions

**Found by:** a model tester (handshakes).

**Symptom:** One filter and one tracker survived, and the tracker had missed over 8 MB of log. After a warm restart the filter reloaded, and forwarded its
newer sessions as [extra sessions](rejoin-6-extra-sessions-stay-local.md). After a second warm restart it had 25 of its 400,050 sessions, and dropped every probe of
the newer ones. That broke P1. They returned with the other voters' disks, and were lost for good if those were empty. In release 0.1.0 the filter stays `down` after
the first restart.

**Cause:** The reload replaces the filter's checkpoint with the tracker's older version. `SessionTable::adopt_memory` then reclaimed every entry that this version lacked.

**Fix:** A warm start keeps the dirty entries outside the replicated table that the checkpoint's clock has not expired. The node offers them under a random
set id, because the restored version does not include them, and resubmits them. The cluster may have expired them meanwhile, so `Observer` removes those
that have expired and had no packet: once when the table is verified, and again before the first submission. A warm start without such entries is unchanged, and so are all formats.

**Limits:** The checkpoint's digest omits these entries. A damaged key is detected unless a look-up still reaches its slot, and a damaged value is not.
A process that dies during a reload still starts cold, as after any interrupted change, and loses the sessions that only it held.
`ExtraSessionRestart.CrashDuringAReloadKeepsTheSessionsOfTheOnlyHolder` shows that, and is expected to fail. No fix was built: it would have to adopt memory that no digest covers.

**Tests:** `ExtraSessionRestart.SecondWarmRestartKeepsTheExtraSessions`, the two `ExtraSessionRestart.SessionThatExpired*` tests, and
`TableAdoptionTest.OnlyUnexpiredExtraSessionsStayDirty`. The last replaces `DirtyBitsAndUnreplicatedEntriesAreDropped`, which required the deletion.
