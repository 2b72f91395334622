# rejoin-6: a warm filter that was ahead did not share its newer sessions

**Found by:** a model tester (rejoin), in the fix of replication-11.

**Symptom:** With one tracker left, the warm filter forwarded the sessions that the tracker had missed. Other filters dropped
them until a quorum returned.

**Cause:** After its reload they were dirty entries of the tracker's older version, which no donor sends.

**Fix:** Every node now retains its newest batches, as only voters did. A restored filter that is ahead sends the missing ones to the
most advanced verified node, which can then confirm its table and stream them to the rest. This costs a filter up to 16 MB of
tmpfs, and a copy and a checksum of each batch, which was not measured. Serving the filter's own version instead would have needed no log,
but no running node would have confirmed that table, and all others would have needed a snapshot.

If the tracker is further behind than that log, the filter reloads as before, and the other filters fetch its extra sessions as dirty entries
(`ExtraSessionExchange`). That adds two message kinds, and costs each filter one pass over each holder's table, only without a quorum. The time of
a pass at full size was not measured. Letting the tracker load the filter's table was rejected: a crash of the filter during that load could leave
no verified node.

**Test:** `WarmRecovery.RestartedFilterGivesTheLastTrackerTheBatchesThatItMissed`, and without a log
`ReloadTest.RestoredFilterThatIsAheadOfTheLastTrackerServesAllItsSessions`.
