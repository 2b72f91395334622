# cuts-3: a raised timeout can miss a session whose move is deferred (open)

**Found by:** a model tester (cuts), in the fix of [restarts-6](restarts-6-class-move-under-a-released-primary.md).

**Symptom:** Under a primary of release 0.1.0, a service moved from a 6 s class to a 4 s class. A second push raised that class to 60 s, 2 to
3 s before an idle session's expiry. The session expired by its old class in 2 of 4 runs, as it always does with that release on every node.

**Cause:** Such a session is refreshed only while its new class is the longer one. A change of a timeout alone starts no scan, so the
refresh waits for the next one, up to 3.5 s later, and expiry does not wait for it. The fixes of
[witness-2](witness-2-lost-rule-set-leaves-a-short-class.md) and [witness-3](witness-3-late-scan-shortens-an-import.md) did not change that.

**Fix:** None has been attempted. `TimeoutClassUpdater::read_activations` could count a change of the timeouts as a new change while moves
are pending. To avoid the bug, finish the upgrade before raising the timeout.

**Test:** `TimeoutClassUpdaterTest.RefreshesADeferredSessionOnceItsNewClassIsRaised`, expected to fail.
