# One failed link stopped a site's joins

**Found by:** a model tester, who cut the link between the primary's site and a second one.

**Symptom:** None of 200 joins at the second site became a session, for as long as the link was down.

**Cause:** Submissions go only to the primary, which kept its quorum through the third site.

**Fix:** After 1.5 s, the primary hands over to the backup that hears the missing voter, unless that backup hears fewer filters. Alone, that let the cut-off voter win
the election, because it was already asking for votes. The successor therefore ignores other candidates for 150 ms.

**Test:** `SiteWithoutALinkToThePrimaryKeepsItsJoins` in `tests/unit/replication/flow_control_test.cpp`.

**Cost:** One view change.
