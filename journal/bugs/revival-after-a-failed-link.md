# One failed link to the primary revived expired sessions

**Found by:** a model tester (core-4).

**Symptom:** A node without a link to the primary saw one packet of each of 1,000 sessions. All expired, and all returned with the link.

**Cause:** The node stayed current through the backups, and so assumed undated hits until now, although it was no member and dated every hit.

**Fix:** Only a member assumes undated hits. Any other current node removes its outdated dirty entries at each tick, which costs one pass over them.

**Test:** `HitAtANodeWithoutALinkToThePrimaryRevivesNoSession`.
