# removals-1: a move between classes of equal timeout was lost

**Found by:** a model tester (removals). It was a regression of a partial fix of [classes-1](classes-1-import-loses-its-class.md).

**Symptom:** A service moved between two classes of 40 s, the voters lost that rule set, and a later push raised the new class to 1 h. Its sessions
kept the former class, and 50 of 50 were dropped after 70 s of idle time.

**Cause:** `find_new_timeout_class` moved a session only to a strictly longer timeout if the earlier rule set was unknown. A change of `[timeouts]` starts no scan.

**Fix:** That condition is undone. It spared only imports, and harmed ordinary sessions.

**Cost:** classes-1 is open for equal timeouts again.

**Test:** `MovesASessionToAClassOfEqualTimeoutAfterAnEviction` failed before the fix.
