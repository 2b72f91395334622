# A distant primary wins its role back after a handover

**Found by:** a model tester, with three sites 30 ms apart.

**Promise:** A primary that has not been current for 1.5 s [hands over](primary-that-is-not-current-keeps-its-role.md), at the cost of one view change.

**Trigger:** The round trips of all the primary's links rise to between 130 and 190 ms.

**Symptom:** In 3 of 9 runs, at 140 and 160 ms, the former primary started another view within about 0.3 s of the handover, once or twice. Each time, ticks stopped for about 2 s more, and new sessions
paused for up to 0.6 s instead of 0.3. No run looped for longer. At a single site, 3 of 3 runs had one view change. 503db637 has no such handover.

**Cause, by reading:** The former primary starts a pre-vote as soon as it has stopped leading. Only the successor receives `HandOver` and ignores other candidates, so the third voter can answer.

**Fix:** A voter that has handed over waits 400 ms before it asks for votes, as a draining one does. It still answers the others.

**Test:** `PrimaryWithDelayedLinksHandsOverOnce`. Without the fix, 3 of 11 delays caused 3 or 4 resignations within 4.5 s.

**Cost:** If no other voter can lead after all, the former primary returns 400 ms later.
