# A rollback before the first upgraded tracker expired sessions

**Found by** a model tester, in commit ebba5b35.

**How it shows.** A site runs f719d86 with a static mirror, or with its only tap at the first tracker of the upgrade. The new program does not start there, and
`upgrade --rollback` restores the old one after 2.3 s. Of 600 flows with one packet per 0.97 timeouts of 20 s, 563 to 588 survived. All survived without the fault,
between two new builds, with the fault at a filter, and with BFD.

**Cause,** from the code. The tracker leaves under the old primary, which starts no hold, and no upgraded voter ever replaces that primary.

**Fix.** Only the filters run the new program then. They already stop the ticks while the tracker is missing, and now keep them stopped until the log has a hold.
Every release starts one when a member returns as another process. So once the tracker is back and no upgraded voter has taken over, the site's first filter
draws a new incarnation and rejoins. The others follow at intervals of 1 s only if that hold does not appear.

**Rejected on paper.** Rejoining as soon as the tracker leaves disturbs every successful upgrade. Letting the filters exit as members starts the hold only if
the operator rolls them back too. Killing the old tracker is impossible through `--restart-command`.

**Test.** `OneFilterStartsAHoldWhenATrackerWithATapReturnsWithTheEarlierRelease`. The tester's case with a static mirror kept 591 of 600 sessions before and 600 after,
and lost none of 27,000 probes.

**Cost.** In such a rollback one filter is `degraded` for a round trip and logged as lost, and nothing expires for one timeout.
