# A filter behind a narrow link withdraws seconds late

**Found by:** a model tester, who checked [this fix](filters-behind-a-shared-slow-link-stay-in-use.md) with three sites, 3,000 joins per second and routers that forward no queries.

**Promise:** Limit 2: a filter that reaches a holder catches up or withdraws.

**Trigger:** One site's links to the others are limited to 30 kB/s each.

**Symptom:** A filter there stays `degraded`, or returns to it, for up to 7 s while it lacks up to 19,000 sessions. That lasted over 1 s in 2 of 4 runs, and in 2 of 2 with slow links within the site too.
Links of 1 MB/s pass. 503db637 is worse with the shared link, and showed it in 1 of 2 runs with separate ones. When the other sites were paused in that interval, 2,247 players were disconnected.

If the filters had withdrawn before that pause, none forwarded for 6 to 8 s, in 3 runs. The README names an outage of seconds only for links below about 11 kB/s.

**Cause, by reading:** `LateReplies` confirms a replacement only by the reply to a later poll, and that reply waits in a queue that keeps growing. The early returns are not explained.

**Fix:** None yet. Withdrawing without that reply would trade this for an outage whenever the filter that an older reply names has died.

**Test:** `FilterOnNarrowLinksWithdrawsSoonAfterItLacksSessions`, which is expected to fail. It needs links of about 10 kB/s, because each connection of the test has that rate to itself.
