# restores-5: an old disk undoes the changes since a restore with a slow clock (open)

**Found by:** a model tester (restores). It is a case of [manual-2](manual-2-disk-from-before-a-restore.md) that its fix does not cover.

**Symptom:** The restored nodes' wall clocks were 60 s behind, and so before the old site's last edit. The old disk's version 8 then replaced a later edit, as before the fix.
The same happened if the old site's clocks had been 1 h ahead. With the restored nodes' clocks 1 h ahead, the edit stayed.

**Cause:** `RestoreMark::is_after` compares the time at which the primary read `rules.toml` with the old set's `push_time`.

**Not fixed.** The comparison protects later sets that lost the mark through release 0.1.0, so it cannot just be removed.

**Test:** `OldDiskUndoesNoEditAfterARestoreWithASlowClock`, an expected failure.
