# summaries-1: a resend marks new summaries as late

**Found by:** a model tester (summaries), with real processes. For short silences it is a regression of f9ba375, the fix of
[quorums-5](quorums-5-short-cut-loses-summaries.md); a change of owners had the effect before. Release 0.1.0 does not resend.

**Symptom:** 400 UDP flows each sent two identical packets 1.13 s apart, and the server answered both. A tracker that received none of their copies was
paused for 40 ms twice a second. Flows with differing payloads and TCP flows all got sessions.

| Half-open flows per second | Sessions | With a third packet | Before f9ba375 |
|---|---|---|---|
| 0 | 395 to 397 | 400 | 400 |
| 40,000 | 373 to 380 | 400 | 400 |
| 240,000 | 297 to 310 | 324 to 331 | 400 |

Without the pauses all got a session, as they did with the pauses in release 0.1.0 at 40,000.

**Cause:** Resent and new summaries share the outboxes, and `TrackerWorker::flush_summaries` marks every datagram of a flush as late if any summary was resent.
A late summary does not prove that two packets were 1 s apart. The flow gets its session from a later packet outside a resend.

**Fix:** The worker flushes its new summaries before it resends, and the owner confirms the summaries that precede a late datagram separately.
In a rebuilt case at 240,000 flows per second, 297 flows got a session before the fix and 400 with it. No format changes.

**Cost:** During a resend, up to one more datagram per owner and flush.

**Test:** `SummaryResendTest.NewSummaryIsNotLateDuringAResend` covers the sender, and `LateDatagramAffectsOnlyItsOwnSummaries` the owner. Both fail without the fix.
