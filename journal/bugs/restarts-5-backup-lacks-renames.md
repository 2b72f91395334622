# restarts-5: A backup lacked the renames

**Found by:** a model tester (restarts).

**Symptom:** An edit renamed a server, and pushes changed and removed it. A later push could list it under its first name, but
not if the site had been restored from `rules show` after the edit.

**Cause:** `[edited]` had the hashes of both names, but not the link between them.

**Fix:** `rules show` prints the links as `renamed`, and the initial change log starts with them.

**Cost:** About 47 bytes of `rules show` per rename, for at most 32,768.

**Test:** `BackupHasTheRenames`, `PushMerge.RepeatsUndoesAndRestoresAnyPushBesideRenames`.
