# limits-2: After an outdated copy or a rollback to a version of 0.1.0, pushes removed no server

**Found by:** a model tester (limits). It was a regression of [restarts-1](restarts-1-rollback-after-a-copy.md) and
[restarts-2](restarts-2-older-copy.md).

**Symptom:** The push of a copy from 0.1.0 kept a server that it lacked, and advised a new `rules show`. That copy could not remove
the server either. A rollback to a version of 0.1.0 had the same effect on servers that later pushes had added, even once it was undone.

**Cause:** Both changes kept such servers by marking them as edited, and nothing cleared the mark.

**Fix:** The mark lasts only for the merge if the origins stay unknown afterwards and a repetition has the same checks. Every later
change that may predate the server then keeps it too, and the first one that ends the checks marks it.

Omitting the mark in every rollback was rejected: a version from before a downgrade has known origins, so the next push would remove the server.

**Cost:** None.

**Test:** `NewCopyRemovesAServerThatAnOutdatedCopyKept` and `UndoneRollbackToAnUnrecordedVersionMarksNoServer` failed before the fix.
`UnrecordedServerSurvivesARollbackToKnownOrigins` and `PushMerge.UnrecordedServerSurvivesAnySequenceOfPushesAndRollbacks` check that it loses no server.
