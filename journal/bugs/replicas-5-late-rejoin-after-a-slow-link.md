# A node rejoined 5 to 21 s after a slow link had healed

**Found by:** a model tester (replicas).

**Symptom:** The peer traffic to one node was limited to 0.3 to 2 Mbit/s for 12 s, with a deep queue. After the limit and its queue were
removed, the node stayed out for over 4 s in 5 of 6 trials, and in 4 of 6 of a second run.

**Cause:** The queue raised TCP's round-trip estimate, and so its retransmission timeout, to many seconds. Both `ResponseMonitor` and the
kernel's `TCP_USER_TIMEOUT` of 2 s act only after the first retransmission, so the senders waited that long for lost segments.

**Fix:** `ResponseMonitor` enforces the 2 s itself, on every channel: a sender reconnects when data has waited that long and no byte has
been acknowledged. A slow link that delivers anything stays connected. With the fix, 0 of 6 trials took over 4 s.

**Cost:** The bulk channel also reads `TCP_INFO`, at most every 10 ms for each connection.

**Test:** `PeerNetworkTest.NoLinkWaitsForALongRetransmissionTimeout`.
