# A monitor of a GoldSrc server gets challenges that the server does not send

**Found by:** a model tester, on commit aa1b6bd6, with a loopback cluster and a mock router and server. Open. It is a regression of 8f85b387.

**Promise:** An A2S client must answer a challenge only if the server itself sends one. Above only one filter's share of the port's rate, a filter
answers what it can and leaves the rest to admission (docs/query-cache.md).

**Symptom:** Without an attack, one socket polls `A2S_INFO` at a `goldsrc` port. The server does not challenge that request, and its reply has 211 bytes. With three filters and
15 requests per second, 48 of 375 got a challenge instead of the reply (3 of 3 runs). With eight filters and 6 per second, 24 of 150 did (2 of 2).

**Cause:** By reading: `answer_unrefused_query` takes a repeated request without a cookie for a flow that ignores challenges, although this one never got any. Above the filter's share
of the limit on reflection, `answer_query` turns `kReflectionLimit` into `kChallenged`, so the fallback to admission does not apply.

**Controls:** All requests are answered on the parent of 8f85b387 (both sizes), on 503db637 and f719d86, without the cache, with one filter, and with three filters at 8 per second.
