# reassembly-1: reordered joins beside a small fragment flood fill the reassembly memory (open)

**Found by:** a model tester (reassembly). It came with the fix of [players-1](players-1-unrelated-fragments-fill-reassembly.md).

**Symptom:** An IPv6 server got 22 unrelated fragments and 25 joins of 3,000 bytes per second, with their later fragments first. From 54 s on, the
sessions lost most fragmented datagrams, and 18 to 100 of 1,600 clients never joined. Before that fix, this load lost nothing.

**Cause:** The flood takes the limiter's tokens, so a client's later fragments are dropped. Its first fragment passes, and stays in the server's memory for 60 s.

**Why the fix stays:** Without it, 28 unrelated fragments per second have the same effect, with no joins and no reordering.

**Not tried:** A filter could drop a first fragment whose later fragments it has dropped, and still admit the flow. That would not cover fragments at different filters.

**Test:** `KnownFragmentIssues.ReorderedJoinsUnderAFloodCannotFillTheReassemblyMemory` is expected to fail.
