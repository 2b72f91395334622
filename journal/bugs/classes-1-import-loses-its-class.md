# An import lost its class when a voter lacked an earlier rule set (open)

**Found by:** a model tester (classes), in the fix of [witness-2](witness-2-lost-rule-set-leaves-a-short-class.md).

**Symptom:** Sessions were imported with a timeout of 6 s or 60 s, and their service had another class of 60 s. Five quick edits gave another
server a class, or one voter restarted beside frequent edits. The imports took their service's class, and later followed it to 2 s:
50 of 50 were dropped at 4.5 s idle. Under a primary of release 0.1.0 they did not expire until its upgrade.

**Cause:** A lost rule set counts as a change of every service, and only its different class protects an import from later moves.

**Fix:** None. f2f048e let a lost set move a session only to a strictly longer timeout. That spared imports with an equal timeout, but
[expired ordinary sessions early](removals-1-lost-move-between-equal-classes.md), so it was undone.

**Still open:** An import whose timeout is at most its service's still moves. Its entry is the same as that of a session which missed a move
to a longer class, and leaving both alone brings back witness-2, which expires sessions early without a further change. Two other fixes
were considered, but not tried for lack of time. Recording the addresses that an evicted set changed adds a pass over all servers to each edit,
and does not cover a restart, because the history omits frequent edits. Marking imports changes the table's format and the protocol.

**Test:** `KeepsAnImportedClassOfEqualTimeoutAfterAnEviction` and `KeepsAShorterImportedClassAfterAnEviction` are expected to fail.
