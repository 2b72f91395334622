# restarts-4: A repeated push was refused, or revived a server's former name

**Found by:** a model tester (restarts).

**Symptom:** An edit replaced alice by bob on the same port. A file had alice as before, and bob on another port. Its push ignored
alice. The same push again was refused, and under a higher version it listed alice.

**Cause:** Since the fix of merges-7, a push that changes a server forgets the records of all its names. That included the
removal of alice, on which this push had itself relied.

**Fix:** After a push, each server of its file that stays absent is recorded as removed. If that record had to be added, the
link between the names is dropped. Otherwise bob would count as removed too, and a rollback would not restore it.

**Test:** `PushBesideARenamedServerCanBeRepeated`, `PushMerge.RepeatsUndoesAndRestoresAnyPushBesideRenames`.
