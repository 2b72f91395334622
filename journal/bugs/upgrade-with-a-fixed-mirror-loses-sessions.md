# A rolling upgrade from f719d86 loses sessions with a static mirror or a single tap (open)

**Found by:** a model tester (expiry-5).

**Symptom:** `seawall upgrade` succeeds, but only 409 (on overloaded cores) to 581 of 600 sessions remain. An upgrade between two new builds, with a static mirror, kept all 600.

**Cause (read only):** The old primary decides expiry until it is upgraded last, and it starts no hold when a tracker leaves.

**Fix:** none.

**Test:** none; it needs the released program.
