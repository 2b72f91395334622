# A tracker could take an answer for a server's own packet after work stealing

**Found by:** reading the code, when the [barrier](../false-hints.md) was built. It was never seen in a run.

**Symptom:** Filters would expect replies in a flow that a spoofed packet had started.

**Cause:** A worker that had replied to a round could still steal the cause's copy from one that had not, and send its summary after that one's reply.

**Fix:** If any tracker of the site has several workers, a second round follows. After the first, every older copy has been read, and a reply follows the summaries of all that its worker has read.

**Test:** `SummaryBarrierTest.AsksAgainForTheCopiesThatAPeerStoleAfterItsReply`.

**Cost:** At such a site, the hint for a server's own flow at an open port takes one more round trip between trackers, and up to 3 ms more beside busy workers.
