# witness-5: a restarted filter came into use before it had fetched the extra sessions (open for diverged filters)

**Found by:** a model tester (witness), in the fix of [rejoin-6](rejoin-6-extra-sessions-stay-local.md).

**Symptom:** One old tracker was left, and a warm filter held 1.2 million newer sessions. A second filter started cold, came into use beside
the holder, and dropped those sessions for 0.2 to 1.7 s.

**Cause:** `CatchUpGate` compared only versions, and extra sessions are in none.

**Fix:** A reachable holder counts as ahead until its transfer is complete, so an unused filter stays `down`. Each filter that fetches
becomes a holder too. While a router has no filter, a filter therefore waits only for the holders that it found before it had extra sessions itself.

**Cost:** Without a quorum, a returning filter stays out for one pass over each holder's table, and every filter that has
fetched is a holder. With one holder at `max_sessions` = 30 million, it came into use after 2.6 s.
A model tester (first) returned 5 warm filters with the same 1.2 million extra sessions (first-2). All were in use after 12, 18 and 34 s,
against 4.3 to 6.3 s without the fix, on a loaded machine. One filter served alone for 9, 14 and 25 s. The wait should grow with the number of
filters; more than 5 were not measured.

**Test:** `ReloadTest.ColdFilterFetchesExtraSessionsBeforeItServes`.

## A filter that is already in use

**Symptom:** It caught up in place, and dropped those sessions beside the holder for 0.36 s at `max_sessions` = 2 million.

**Cause:** The holder fetches from that filter in turn, so nothing told which of the two should withdraw.

**Fix:** A reload that keeps sessions names them with an id, and a complete transfer passes the holder's ids on. A filter withdraws after 100 ms for a
replacement with a strict superset of its ids and no older sessions or rules, so two never withdraw for each other. It returns after that one transfer, or when
the holder fails. A transfer is repeated if its holder has gained a set.

**Cost:** The holder carries the site for one pass over its table. A reply has one more field of wire version 2. This was not measured on real nodes.

**Test:** `ReloadTest.FilterInUseFetchesExtraSessionsOrWithdrawsWithin250Milliseconds`, the tests after it, and `ExtraSessionTest`.

## Two filters with extra sessions of their own

**Symptom:** Two filters restarted with extra sessions, came into use apart, and then reached each other. Both stayed in use, and the older one dropped the
newer sessions for 1.5 s at `max_sessions` = 8 million.

**Cause:** Their ids were random, so neither had a superset.

**Fix:** The id of a restored table encodes its version. A filter adds every peer's id that is in the ancestry of its own restored table, so the older filter
withdraws for it. Comparing the versions alone would be unsound, because they may be from two branches. On real nodes the loss then ended after 0.2 s.
No message has changed.

**Test:** `ReloadTest.FilterWithItsOwnExtraSessionsFetchesOthersOrWithdrawsWithin250Milliseconds` and `FiltersThatRestoredTheSameVersionStayInUse`.

**Still open:** Filters that have diverged, or that restored tables of two branches, have unrelated ids. Each may hold sessions that the other lacks, and a
withdrawal would drop every packet of those. Both stay in use while they fetch. `ReloadTest.DivergedFiltersExchangeExtraSessionsWithin250Milliseconds` is expected to fail.
