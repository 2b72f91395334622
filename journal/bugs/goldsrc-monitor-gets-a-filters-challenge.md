# A monitor of a GoldSrc server gets challenges that the server does not send

**Found by:** a model tester, on commit aa1b6bd6, with a loopback cluster and a mock router and server. It is a regression of 8f85b387.

**Promise:** An A2S client must answer a challenge only if the server itself sends one. Above only one filter's share of the port's rate, a filter
answers what it can and leaves the rest to admission (docs/query-cache.md).

**Symptom:** Without an attack, one socket polls `A2S_INFO` at a `goldsrc` port. The server does not challenge that request, and its reply has 211 bytes. With three filters and
15 requests per second, 48 of 375 got a challenge instead of the reply (3 of 3 runs). With eight filters and 6 per second, 24 of 150 did (2 of 2).

**Cause:** By reading: `answer_unrefused_query` takes a repeated request without a cookie for a flow that ignores challenges, although this one never got any. Above the filter's share
of the limit on reflection, `answer_query` turns `kReflectionLimit` into `kChallenged`, so the fallback to admission does not apply.

**Controls:** All requests are answered on the parent of 8f85b387 (both sizes), on 503db637 and f719d86, without the cache, with one filter, and with three filters at 8 per second.

**Fix:** At a port that only may be flooded, a filter challenges a request only if the server challenges its probes. Any other request that the cache cannot answer goes to admission.
Both sizes now get every reply.

**Test:** `QueryCache.SendsAMonitorNoChallengeThatTheServerWouldNotSend` failed before the fix.

**Cost:** A flood of a few such flows reaches a server without challenges once it exceeds the limit on reflection, as [other fixed flows](light-query-flood-on-fixed-flows.md) do.

**Still open:** Once a flow's rate times the filter count exceeds about 680 per second, the service has the highest load level, at which a filter records no flows. Below 20 per second, that needs over 34 filters.
At 64 filters and 15 per second, 35 of 375 requests get the reply in the unit test. `AnswersAFastMonitorAtOneOf64Filters` is marked as expected to fail.

**Undone:** A model tester sent one fixed flow to each of 8 filters: 7 and 9 of 30 joins succeeded with the fix, and 30 without it. Lost joins are worse than a monitor's challenges, so the bug is open, and its test is expected to fail.
