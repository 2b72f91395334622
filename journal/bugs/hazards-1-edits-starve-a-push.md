# hazards-1: a panel's edits of several servers starve a harmless push (partly fixed)

**Found by:** a model tester (hazards), in the fix of [quorums-3](quorums-3-concurrent-changes-skip-confirmation.md).

**Symptom:** A site has 45,000 servers and no sessions. A panel changes two servers per request, 16 to 20 times per second. A push that
only adds an unrelated protected prefix gets 503 after 20 s (3 of 3 pushes). At 10 edits per second it took 4.3 s, and on overloaded cores it failed at 4 per second.
Beside edits of one server it takes 0.5 s. This is a regression of a401b6a, before which it took 0.8 s. Release 0.1.0 checks no sessions.

**Cause:** `hash_push_dependencies` made a push of limits, profiles, prefixes, modes or allow rules depend on every server. A check of a large
set takes longer than the interval between edits, so each one is outdated when it reaches the primary.

**Fix:** A push depends only on the servers in a prefix that it changes, at an address whose mode or servers it changes, at the destination of an
allow rule that it changes, and under limits or a profile that it changes so that they may restrict a session.

**Still open:** Edits of several of those servers can outdate each check of a large set, even if they have no sessions. The push then gets 503 after 20 s
and changes nothing. For progress in every case, the primary would have to defer such edits while a node repeats its check. That has not been tried.

**Test:** `EditInAnotherPrefixOutdatesNoPushOfANewPrefix` and `OnlyLimitsThatRestrictSessionsDependOnTheirServers`.
`KnownSessionCheckIssues.EditOfListedPortsOutdatesNoPushOfThePortsOfTheirPrefix` is expected to fail.
