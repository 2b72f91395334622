# DNS amplification filled a server's reassembly memory (open for reordered or split fragments)

**Found by:** a model tester (fragments), as a remainder of [players-1](players-1-unrelated-fragments-fill-reassembly.md). Release 0.1.0 passed this case.

**Symptom:** 500 resolvers sent 2,000 complete replies of 4,000 bytes per second. After 5 s, the sessions lost every fragmented datagram.

**Cause:** One admitted first fragment gave a resolver's later fragments rank 3 for 15 s, also those whose own first fragment was dropped.

**Fix:** A filter remembers each dropped first fragment for 1 s, and drops the later fragments of that datagram. Addresses with a session are exempt, so
a forged first fragment cannot affect them. In the tester's case no session loses a datagram. The drop also ends its address's rank and refunds until the next
first fragment passes. Without that, 2% of reordered datagrams in 10,000 per second still filled the memory.

**Cost:** 640 KiB per filter with the hints' table, and a few memory accesses for each dropped first fragment that is classified.

**Still open:** If the flood's later fragments come first, reach another filter or are lost, its admitted first fragments stay incomplete, as in release 0.1.0.
At another filter, a hint also passes the later fragments of its address's dropped datagrams. That release passed none there, so by calculation it did better
if it admitted under 56 first fragments per second; new clients behind such a router need the hint.
An overloaded worker also sheds the fragments of a datagram independently. Only the split was run, in a unit test. A hint for each dropped first fragment would
arrive after its later fragments, and at the flood's rate. A fix must buffer fragments; none was built.

**Test:** `Fragments.OfAnAmplificationFloodShareTheVerdictOfTheirFirstFragment`, `OfAFastAmplificationFloodWithSomeReorderingCannotFillTheReassemblyMemory` and
`PassAfterADroppedFirstFragmentIfAnotherPassesOrTheirAddressHasASession`.
`KnownFragmentIssues.AmplificationAtSeveralFiltersCannotFillTheReassemblyMemory` is expected to fail.
