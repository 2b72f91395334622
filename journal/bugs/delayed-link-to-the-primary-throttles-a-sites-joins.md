# A delayed link to the primary throttles a site's joins

**Found by:** a model tester, with three sites 30 ms apart and 1,000 joins per second.

**Promise:** If only the link between the primary's site and a second one fails, new sessions there wait about 2 s. The delay below exceeds the layout's 60 ms, so no promise strictly covers it.

**Trigger:** The round trip between the primary and one other voter rises to 290, 430 or 1,430 ms for 12 s.

**Symptom:** That site establishes about half of its sessions or fewer for the whole fault, and the others are over 5 s late. Ticks slow from 3.7 to between 1 and 2.8 per second. The third voter reaches
both others in time, but the primary keeps its role. This happened in 5 of 5 runs, and in 1 of 1 with 503db637. A cut link (2 runs) and a round trip of 150 ms (1 run) pass.

**Cause, by reading:** `Primary::is_better_connected` accepts a link with any delay. The submitter's `DelayWindow` takes a delay above `kBaseDelayMax`, 240 ms, for a queue, and keeps its window small.

**Fix:** The link counts as failed when the voter is current but its replies are late, which they are from a round trip of 160 ms. The successor is a backup that answers in time; the first backup
may be the delayed one. A voter that is far from both others is not current, so it causes no handover.

**Test:** `SiteWithADelayedLinkToThePrimaryKeepsItsJoins`, and `SiteWithDelayedLinksToBothOthersCausesNoViewChange` for the opposite mistake.

**Cost:** One view change.

**A regression of that fix,** found by a model tester: with the third voter drained, the two others handed over to each other up to every 1.8 s, because the successor itself counted as the late voter.
A delay of the link to the successor now causes no handover. `DelayedLinkBesideADrainedVoterCausesNoViewChange` fails without that, and the tester's case has 0 handovers instead of 8.
