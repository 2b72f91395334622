# reflectors-2: one dropped fragment stops a stream with a constant identification

**Found by:** a model tester (reflectors). It is a regression of 02e67ec, the fix of [reassembly-1](reassembly-1-joins-fill-the-memory.md).
Release 0.1.0 does not have it.

**Symptom:** A new client sent 25 datagrams of 3,000 bytes per second, all with one IP identification. The first came in reverse order at the end of a
short fragment flood, and the others in order. None of 500 arrived, in IPv4 and IPv6. With changing identifications, or before 02e67ec, 499 did.
Such a sender violates RFC 6864.

**Cause:** `try_drop_incomplete_datagram` renewed the entry of `incomplete_datagrams` at each first fragment that it dropped, so the entry never expired while
datagrams were less than 125 ms apart. `docs/filtering.md` bounds the drops by 250 ms.

**Fix:** Only the first of those drops renews the entry, so it expires at most 250 ms later. 493 to 496 of 500 arrive.

**Test:** `Reordering.StreamWithAConstantIdentificationResumesAfterADroppedFragment` failed before the fix.
