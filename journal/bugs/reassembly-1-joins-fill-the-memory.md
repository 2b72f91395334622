# reassembly-1: reordered joins beside a small fragment flood fill the reassembly memory (open for split fragments)

**Found by:** a model tester (reassembly). It came with the fix of [players-1](players-1-unrelated-fragments-fill-reassembly.md).

**Symptom:** An IPv6 server got 22 unrelated fragments and 25 joins of 3,000 bytes per second, with their later fragments first. From 54 s on, the
sessions lost most fragmented datagrams, and 18 to 100 of 1,600 clients never joined. Before that fix, this load lost nothing.

**Cause:** The flood takes the limiter's tokens, so a client's later fragments are dropped. Its first fragment passed, and stayed in the server's memory for 60 s.

**Fix:** A filter remembers the datagram of each dropped unrelated fragment for 125 to 250 ms. It drops that datagram's admitted first fragment and what
follows it, and refunds no tokens for it. The flow and its address are still admitted, so the retransmission passes. Sessions and `allow` rules are exempt.

A Linux server got 60 unrelated IPv4 fragments and 120 reversed joins per second for 40 s, each with one retransmission:

| | Joins | Datagrams of sessions | Reassembly memory at the end |
|---|---|---|---|
| Before | 3,268 of 4,800 | 1,351 of 2,000 | 3.5 MB |
| After | 4,800 | 2,000 | 0.8 MB |

**Cost:** 512 KiB per filter, and one write for each unrelated fragment that is dropped.

**Still open:** A filter does not know what another one has dropped. If a router splits the fragments of a datagram, the first ones still fill the memory.

**Test:** `Fragments.ReorderedJoinsUnderAFloodCannotFillTheReassemblyMemory` failed before the fix.
`OfJoinsInAnyOrderPassFromTheRetransmissionOnAndLeaveNoMoreThanTheLimit` and `ThatAreDroppedAffectNoOtherDatagramSessionAllowRuleOrObservedPrefix` cover the
other orders and the exemptions. `KnownFragmentIssues.JoinsAtSeveralFiltersUnderAFloodCannotFillTheReassemblyMemory` is expected to fail.
