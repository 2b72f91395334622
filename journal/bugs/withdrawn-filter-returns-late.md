# A filter on slow links stayed down after all other filters died

**Found by:** a model tester (stops-1), after 8ce9c486.

**Symptom:** A filter withdrew for being behind on slow links, and its router forwards no queries. After all other filters were killed it stayed `down` for 1 to 4 s,
so none forwarded. On the simulated clock it took 2.1 s with 1 s of input delay. With 20,000 bytes/s per link and 10,000 joins/s, it had not returned after 10 s.

**Cause:** Two queues held outdated evidence.

- A dead filter's own replies counted for as long as they arrived and for one more round trip, although a voter's newer reply no longer named it.
- Replies take about 21,500 bytes/s per connection. On a narrower link their queue grew without a bound, also on the connection that the stream leaves free.

**Fix:** A voter that stops naming a filter overrides all replies to earlier polls. If that reply is late, it must stand for 100 ms, because a voter that has stalled
names no filter at first. A filter that has withdrawn polls a peer every 80 ms instead of 20 ms while its replies take 250 ms or more.

| Simulated links, 30 s of load if narrow | Outage before | After |
|---|---|---|
| 400 ms of delay | 0.9 s | 0.7 s |
| 1 s | 2.1 s | 1.3 s |
| 2 s | 4.1 s | 2.3 s |
| 22,000 bytes/s | 6.2 s | 0.2 s |
| 10,000 to 20,000 bytes/s | Over 10 s | 0.2 to 0.5 s |
| 5,000 bytes/s | Over 10 s | Over 10 s: even a reply per 80 ms exceeds the link |

Letting the newest reply of any voter decide was rejected on paper: a voter that is cut off from the other filters would keep the slow one in use.
The first version also delayed a timely voter's report, so the filter returned, withdrew for an older reply, and waited 0.5 s again.

**Test:** `FilterOnDelayedLinksReturnsSoonAfterTheOtherFiltersDie`, `FilterOnNarrowLinksReturnsSoonAfterTheOtherFiltersDie`, and `OverloadedFilterTest.*ItsFastestVoter*`
for returns that must not happen. The first required 1,000 ms with 1,000 ms of delay, which no filter can meet: until then its input is the same as if the others were alive.
It now requires 1,300 ms.

**Cost:** If the voter with the fastest link is cut off from all other filters, the slow filter returns as `degraded` until it has confirmed them again over the slower links.

**What remains:** The filter cannot learn of the failure sooner than its fastest connection to a voter delivers. Until the first seconds' backlog of the log has drained,
that took up to 1.5 s at 11,000 bytes/s, and 4.6 s at 8,000.
