# A short outage between two filters lost every split datagram

**Found by:** a model tester, on commit 503db637.

**Symptom:** An outage of 0.3 to 0.7 s lost about 230 datagrams of sessions, and some were half forwarded. Shorter and longer ones lost none.

**Cause:** A failed connection discards its messages. Notices and releases were sent once, and filters forward without them only after 0.7 s of silence.

**Fix:** After a disconnection, the next report of that filter triggers a repetition, at most every 100 ms: the notices of the datagrams that are still in the buffer, and the
releases of the last 1.4 s. Repeating all notices was rejected on paper, because those of finished datagrams would spend the receiver's budget of new ones.

**Test:** `SplitFragments.PassCompletelyAfterAnOutageThatLostTheirNotices`.

**Cost:** Up to 65,536 retained releases, about 4 MiB, while a router splits datagrams.
