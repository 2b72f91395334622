# Sessions kept a short class although their service had a long one

**Found by:** a model tester (witness).

**Symptom:** Sessions kept the short class for good, and expired early, in three cases:

| Case | Sessions | Cause |
|---|---|---|
| A class went long, short and long within 0.44 s, during a scan of 2.5 million sessions | 50 of 50 | The voters sampled the rules only between scans |
| The same while inserts waited and other edits changed classes | 50 of 50 | The list of four earlier sets evicted the short one |
| Five edits followed a move to a longer class, and every voter restarted | 1.56 of 2.5 million | Only four sets were loaded from the history, which also omits frequent edits |

**Cause:** A session moved only if some earlier rule set showed a change of its service, so each lost set was taken for no change.

**Fix:** A lost set counts as a change of every service: the scans then move each session whose timeout is shorter than its service's.
That applies after an eviction, a full queue of activations, and a history that has a gap or does not reach the marker's version. The
replication thread also queues each activation, and the voter reads that queue during its scans, so losses are rare.

**Rejected:** Always moving such sessions needs no earlier sets, but overrides every import of a shorter class
([ledger-4](ledger-4-restart-changes-imports.md)). Taking each skipped version for a lost set would do the same after two quick pushes, and
would scan without end beside a panel.

**Cost:** After more than four changes of class without 3.5 s between them, or such a restart, an import with a shorter class than its
service gets the service's. A voter compares every activated set with the previous one, and can hold 32 more for a moment.

**Test:** `TimeoutClassUpdaterTest.UndoesAClass*`, `test_restart_completes_a_move_that_many_edits_followed`.
