# A link that failed only outward from the primary's site stopped the other site's joins

**Found by:** a model tester; it is the rest of [core-9](failed-link-stopped-a-sites-joins.md).

**Symptom:** With three sites, messages from the primary's site to a second one are lost, and the reverse direction works. On the simulated clock, no join at the second site
became a session in the 10 s of the fault.

**Cause:** The primary handed over only if it did not hear a voter. It still heard this one's polls.

**Fix:** A link has also failed if the voter answers no poll but reports to be current, which shows that it gets the third voter's replies. Without that condition, a site that
receives nothing at all would make the other two voters hand over to each other every 1.5 s.

**Test:** `SiteThatReceivesNothingFromThePrimarysSiteKeepsItsJoins`, and `SiteThatReceivesNothingFromAnyOtherCausesNoHandOver`.

**Cost:** One view change.
