# datagrams-2: an address's dropped datagrams cause the loss of its reordered ones (open)

**Found by:** a model tester (datagrams). It is a regression of 1b8c992, which is part of the fix of
[fragments-3](fragments-3-amplification-fills-reassembly.md).

**Symptom:** One address sent 20 allowed datagrams of 3,000 bytes per second, and 50 to a closed port, each with its last fragment first. Of 480
allowed datagrams, 331 to 359 arrived. All arrived with 1b8c992 reverted, with fragments in order, or with only 5 per second to the closed port.
Release 0.1.0 delivered 175 to 226.

**Cause:** Each dropped first fragment ends the rank of its address, and the later fragments of dropped datagrams use up the tokens of
`UnrelatedFragmentLimiter`. An allowed datagram's fragment that precedes its first one is then dropped, also in a retransmission.
Addresses with a session are exempt.

**Attempt:** A dropped first fragment leaves its address's rank and refunds unchanged (`experiments/open_fragment_bugs.patch`). That passes the test below,
and fails `OfAFastAmplificationFloodWithSomeReorderingCannotFillTheReassemblyMemory`. The tester had raised the server's reassembly memory. With the
default, the same rates and reversed datagrams of 4,400 bytes, 40 s gave:

| | The address's datagrams to an open port | Datagrams of other players' sessions |
|---|---|---|
| Now | 284 of 800 | 2,000 of 2,000 |
| Attempt | 743 | 1,860 |

**Why it is open:** Before their first fragments, the two streams differ in no header. So a filter that buffers no packets must pass both, and the dropped
stream's fragments then fill the server's memory.

**Test:** `KnownDatagramIssues.ReorderedDatagramsPassBesideDroppedOnesOfTheirAddress` is expected to fail.
