# Filters that shared a slow link stayed in use

**Found by:** a model tester.

**Symptom:** Two filters, or a whole site, reached each other quickly and the other nodes over a narrow link. They lacked over 20,000 sessions but did not withdraw, and
dropped those sessions' packets once no filter was `ready`.

**Cause:** Any timely reply ended a filter's evidence that its input was late, and any timely voter overrode the late replies of the others. A neighbour behind the same link
answers in time and is just as late.

**Fix:** A timely reply counts only if its sender is current, or if that sender's previous reply was late, which shows that the link has recovered. The second condition lets a
filter return without a quorum. A voter that is not current removes no filter from the evidence.

**Test:** `SharedSlowLinkTest.*`. In the tester's two scenarios, the slow filters now withdraw within 0.4 s.

**Cost:** Without a quorum, a withdrawn filter whose router forwards no queries learns of the other filters' death only from its slowest connection.

**What remains:** With two of five filters behind the link, new sessions are late until those have withdrawn, as they are with separate slow links.
