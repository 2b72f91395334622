# A session expired on other filters just after a forwarded packet

**Found by:** a model tester (record-5; probably also K61).

**Symptom:** A session had been idle for over its timeout, and one filter forwarded a packet. Another dropped the next one 40 ms later, for up to 10% of such sessions.

**Cause:** The hit came after the filter's report, so the tick did not wait for it. The filter then took up to 100 ms to submit it.

**Partial fix:** A node collects its hits as soon as it applies the tick. The gap falls from up to 100 ms to one commit, for one more pass per tick.

In the tester's case, 0, 20 and 24 of 7,000 sessions were still dropped after 40 ms, against 259; the machine was busy, and the cause was not traced.

**What remains:** That commit, and the session's loss if the filter crashes within it. Dropping an entry in its last tick only moves the gap: filter A
may stop forwarding only once it knows that B has stopped without a packet, and the same holds for B, so neither could be first. Closing it needs filters
that hold such a packet back until its refresh has committed.

**Test:** `LastTickTest`, whose second test is expected to fail.
