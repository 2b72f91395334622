# summaries-2: repeated silences starve the replay for a failed owner (open)

**Found by:** a model tester (summaries), with real processes. It is a regression of f9ba375, the fix of
[quorums-5](quorums-5-short-cut-loses-summaries.md). Release 0.1.0 does not resend, and loses such handshakes too.

**Symptom:** Two trackers received all mirror copies, with 240,000 half-open flows per second. One of them was paused for 40 ms every 240 ms, and the third
tracker was killed. Of 400 TCP handshakes that took 1.1 s, 21 and 26 got no session. Without the pauses, before f9ba375, at 40,000 flows per second, or
with handshakes of 30 ms, all did. `docs/profiles.md` says that only handshakes with a copy at the failed tracker are lost.

**Cause:** Each silence calls `SummaryLog::start_replay`, which returns to the newest block and keeps the slots and the end of the unfinished replay.
The replay then never reaches the older blocks, and lasts as long as the silences recur: the trackers counted over twice as many summaries.

**Not fixed:** No fix was tried. A resend after a silence could wait for the end of the running replay.

**Test:** `KnownResendIssues.SilencesDoNotStarveTheReplayForAFailedOwner` is expected to fail.

**Why the change stays:** Without f9ba375, one short cut loses handshakes. This bug needs a flood and two faults.
