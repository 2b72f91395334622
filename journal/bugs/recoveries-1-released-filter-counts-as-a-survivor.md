# recoveries-1: a restarted filter of release 0.1.0 counts as a survivor

**Found by:** a model tester (recoveries).

**Symptom:** The voters are upgraded, and the only filter runs release 0.1.0. The primary is cut off, and the backups acknowledge sessions and a rule edit.
Then one backup is cut off, the other restarts with an empty disk, the filter restarts cold, and the old primary returns.
The filter is `ready` without those sessions until the cut-off backup returns.

If the filter has lost its disk too, it also runs the older rules. The next edit is acknowledged under a used version number, and is lost at that return.
A site of only 0.1.0 does the same. With an upgraded filter the site waits, and loses nothing.

**Cause:** The old primary may start a [recovery view](../../docs/protocol.md#views) if most filters are survivors and none names a later view. Release 0.1.0
does not send `was_current`, so `Summary::is_survivor` fell back to `was_verified`. The restarted filter becomes verified by loading the old primary's table.

**Fix:** Such a filter counts only if the candidate's log lists its process as that node's last member. Release 0.1.0 requests to join only while it is current.

**Cost:** A filter of 0.1.0 that was current but had not joined does not count, so the recovery can wait for the third voter.

**Tests:** `MixedRecoveryTest.RestartedReleasedFilterIsNoSurvivor`, and `ReleasedFilterThatKeptRunningIsASurvivor` for the recovery that must still start.
