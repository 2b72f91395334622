# A loading voter whose clock had stood still revived sessions

**Found by:** the simulator, seed 7290465.

**Symptom:** A voter was paused for 13 s, with its clock, while it loaded a snapshot. When it resumed, sessions whose last packet was 12 s old returned.

**Cause:** The damaged entry only started the load. The voter submitted the flows that it had queued, and its own 3 s limit had not passed on its clock. It notices
a stopped clock only once it has applied the newer ticks. The primary dates a submission by its sender's version, and trusted a voter without one as soon as it answered a poll.

**Fix:** The primary also refuses a voter without a version for 4 s after a silence of over 1 s. By then the voter has dropped those flows.

**Test:** `LoadingVoterWhoseClockStoodStillRevivesNoSession`.

**Cost:** After such a silence, a loading voter's flows wait until it has loaded, for up to 4 s. Only a static or fixed mirror sends it any.
