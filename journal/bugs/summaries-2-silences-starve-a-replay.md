# summaries-2: repeated silences starve the replay for a failed owner

**Found by:** a model tester (summaries), with real processes. It is a regression of f9ba375, the fix of
[quorums-5](quorums-5-short-cut-loses-summaries.md). Release 0.1.0 does not resend, and loses such handshakes too.

**Symptom:** Two trackers received all mirror copies, with 240,000 half-open flows per second. One of them was paused for 40 ms every 240 ms, and the third
tracker was killed. Of 400 TCP handshakes that took 1.1 s, 21 and 26 got no session. Without the pauses, before f9ba375, at 40,000 flows per second, or
with handshakes of 30 ms, all did. `docs/profiles.md` says that only handshakes with a copy at the failed tracker are lost.

**Cause:** Each silence calls `SummaryLog::start_replay`, which returns to the newest block and keeps the slots and the end of the unfinished replay.
The replay then never reaches the older blocks, and lasts as long as the silences recur: the trackers counted over twice as many summaries.

**Fix:** Each replay has its own position, and up to three run at once. A further one restarts only the newest, so the others always finish.
A resend to a silent new owner also covers what the replay for the failed owner has sent so far, as the restart did.
Waiting for the running replay was rejected: it would delay the handshakes of a short cut by up to 1.8 s.
In a rebuilt case, 313 and 325 of 400 handshakes got a session before the fix, and all in two runs with it.

A first version sent summaries twice after two changes of owners, which `ResendsWhatItKeptWhileItKnewNoOtherTracker` showed.
A replay of the whole log now takes its slots from the running ones.

**Cost:** With silences less than about 120 ms apart, the rate of resent summaries can triple. Resending still pauses during a backlog.

**Test:** `SummaryResendTest.SilencesDoNotStarveTheReplayForAFailedOwner` fails without the fix. `SilentNewOwnerGetsTheReplayedSummariesAgain` guards the overlap.
