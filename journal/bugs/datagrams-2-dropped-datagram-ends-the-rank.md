# datagrams-2: an address's dropped datagrams cause the loss of its reordered ones (open)

**Found by:** a model tester (datagrams). It is a regression of 1b8c992, which is part of the fix of
[fragments-3](fragments-3-amplification-fills-reassembly.md).

**Symptom:** One address sent 20 allowed datagrams of 3,000 bytes per second, and 50 to a closed port, each with its last fragment first. Of 480
allowed datagrams, 331 to 359 arrived. All arrived with 1b8c992 reverted, with fragments in order, or with only 5 per second to the closed port.
Release 0.1.0 delivered 175 to 226.

**Cause:** Each dropped first fragment ends the rank of its address, and the later fragments of dropped datagrams use up the tokens of
`UnrelatedFragmentLimiter`. An allowed datagram's fragment that precedes its first one is then dropped, also in a retransmission.
Addresses with a session are exempt.

**Fix:** None was tried. Without 1b8c992, a reordered amplification flood stops the fragmented datagrams of all sessions, which is worse.

**Test:** `KnownDatagramIssues.ReorderedDatagramsPassBesideDroppedOnesOfTheirAddress` is expected to fail.
