# reflectors-1: reordered first datagrams are lost long after a fragment flood

**Found by:** a model tester (reflectors). It is a regression of 02e67ec, the fix of [reassembly-1](reassembly-1-joins-fill-the-memory.md).
Release 0.1.0 dropped all such datagrams, even without a flood.

**Symptom:** A server got 600 unrelated fragments in about 1.3 s, and then no flood. For 20 s, new clients each sent a datagram of 3,000 bytes with its
fragments in reverse order. Without the flood, at most one was lost.

| Filters | Joins per second | Received | Before 02e67ec |
|---|---|---|---|
| 3 | 60 | 8 to 329 of 1,200 | 1,173 to 1,181 |
| 3 | 120 | 12 to 13 of 2,400 | 2,360 to 2,361 |
| 16 | 25 | 90 to 195 of 500 | 462 to 464 |

**Cause:** When `UnrelatedFragmentLimiter` has one token, a join's last fragment takes it and the next one is dropped. `try_drop_incomplete_datagram`
then cancels the refund, so the joins themselves keep the limiter empty. Above about 10 such joins per second, only a gap between them ends that state.

**Fix:** For 10 s after such a drop, a datagram to that server whose earliest fragment gets a token may exceed the burst with its others. It is then
complete, and all its tokens are refunded. In the three cases, 1,179 to 1,190, 2,379 to 2,392 and 466 to 477 arrive, and all after the first 5 s.
The case of reassembly-1 still loses nothing, with 0.8 MB of reassembly memory.

**Cost:** 256 KiB per filter. Beside such joins, a flood can take the excess too: at most 300 fragments for the site, and 54 per address pair and filter.
A server then gets about 1,200 in 60 s instead of 900, of the 1,680 that Linux keeps, and the limiter stays empty for up to 30 s.

**Test:** `Reordering.FirstDatagramsPassOnceAFloodHasEnded` failed before the fix. `LargeInterleavedFirstDatagramsPassOnceAFloodHasEnded` covers other
sizes and numbers of filters, and `FloodOfRepeatedFragmentsGetsABoundedExcessBurstOnlyBesideJoins` the bound.
