# Joins failed when later fragments reached another filter than the first

**Found by:** a model tester (fragments). It was a regression of the fix of [players-1](players-1-unrelated-fragments-fill-reassembly.md).

**Symptom:** A router hashed first fragments by their flow, and later ones by their source. Without any flood, half of 400 clients that joined with
3,000 bytes never got in, and their first fragments filled the server's reassembly memory. Players without a session lost most datagrams after 18 s.

**Cause:** Only the filter that passed a first fragment returned the tokens of its address. At the others, real clients shared 10 fragments per second.

**Fix:** A first fragment that passes any filter now counts at all of them. That filter sends the new hint `kFirstFragment`, at most once per second and
address pair, and each receiver records it as it would its own. No local rule can do this: to one filter, such clients look like the flood.

**Cost:** A fifth hint kind, which release 0.1.0 never receives. Forged first fragments that are admitted now cause hints, within the limit of a
`HandoverLog`. While hints cannot arrive, from a filter of release 0.1.0 or across a partition, the 10 per second apply; that release passed none.

**Test:** `Fragments.OfNewClientsPassAtAnotherFilterThanTheirFirstFragment`, `OfAFlowWithoutASessionPassAtAnotherFilterUnderAFloodFromTheRetransmissionOn`
and `FilterSoftState.SendsFirstFragmentHintsWithoutARouteChange`. The tester's three cases without a flood lose nothing.
`SoftStateMessages.HaveTheDocumentedLayout` used kind 4 as its unknown kind, and now uses 5.
