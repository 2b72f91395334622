# witness-5: a restarted filter came into use before it had fetched the extra sessions

**Found by:** a model tester (witness), in the fix of [rejoin-6](rejoin-6-extra-sessions-stay-local.md).

**Symptom:** One old tracker was left, and a warm filter held 1.2 million newer sessions. A second filter started cold, came into use beside
the holder, and dropped those sessions for 0.2 to 1.7 s.

**Cause:** `CatchUpGate` compared only versions, and extra sessions are in none.

**Fix:** A reachable holder counts as ahead until its transfer is complete, so an unused filter stays `down`. Each filter that fetches
becomes a holder too. While a router has no filter, a filter therefore waits only for the holders that it found before it had extra sessions itself.

**Cost:** Without a quorum, a returning filter stays out for one pass over each holder's table, which is 1.7 s at `max_sessions` = 30 million.

**Rejected:** Withdrawing a filter that is already in use when a holder appears. The holder fetches from that filter in turn, so both would
withdraw. Such a filter catches up in place.

**Test:** `ReloadTest.ColdFilterFetchesExtraSessionsBeforeItServes`.
